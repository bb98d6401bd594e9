# An independent check of the fixes for guests and exports

Date: 2027-01-10. It covers the changes since 7fea7fea, and was made by somebody who wrote none of them. The machine had a load of 250 to 450 on 32 cores.

## What was found

| fault and order | outcome |
| --- | --- |
| A plain write waits, and the owner's agent is killed and starts without a controller | [It landed late.](bugs/waiting-write-lands-late.md) Fixed. |
| Its turn comes, and the first client is back before it has arrived | It landed late. Fixed. |
| A guest migrates on a plain export, and its disk is handed over at once | [It got an error.](bugs/handoff-fails-the-write-of-a-migrated-guest.md) Fixed if the source has ended, and open if not. |
| The source of such a guest had an agent forward for it | The guest's writes wait 3 s after the source has ended. Open. |
| The agent is killed just after a save on vhost-user | [Sound memory was refused.](bugs/kill-after-a-save-costs-its-memory.md) Fixed. |
| The agent is killed before a save or after the hypervisor's end, or at any of the three on NBD | Sound memory is served. |
| Memory is copied, the guest runs on, and the agent is killed, in three orders | The copy is loaded under the run's ended name, and gets only errors. |
| A guest sleeps after a loss and migrates, and either agent is killed, in four orders | It gets only errors. |

Two plain writers were not tried across a failover or a partition. The libvirt service was only read. An operator's pause that comes before its own is kept. One that comes after it changes nothing in libvirt, so the service resumes that guest.

## The rigs under the rule for plain writers

The smoke tests of `lab/bench` and `lab/outside` passed, and so did the acceptance tests of forwarding, handoffs, clients, dead guests and restarts. One rolling upgrade reached its limit of 300 s, while its siblings took 255 s. On the fixed code, at a load near 100, it passed in 69 s.
Two torture runs (seeds 1592372862 and 3928866187) failed with `NoRecovery`, and were not repeated. Each probe had timed out behind another connection's batch of hundreds of writes, which took 10 and 25 s. Runs from before the rule failed in the same way under load.
The first test of `lab/fleet` failed while it made its disks, because a host missed its reports. It was not repeated, and the other five passed.
`a_failover_of_a_vm_that_has_come_back_since` failed once, because it moved a VM to a host that had just been started and still counted as down.

## The changed tests

| test | verdict |
| --- | --- |
| `hypervisors.py`, `copied_memory_*.py`, `outdated_memory_writes.py`, `sound_vm_is_fenced.py` | As strict. A refused name alone would pass, but on vhost-user the second name is accepted, so the memory itself is judged. |
| `operator_misleads_the_agent.py`, `sleeping_guest_migrates.py` | They only gain cases. |
| `look_on_the_socket_still_costs_memory_at_times.py` | As strict. The look still follows after 0.3 s, unless the name does not exist yet. |
| `data_disk_gives_errors_after_its_reboot.py` | As strict about the new rule. Its `control`, a flushed guest whose agent did not restart, was served before and is not now. |
| `disk_filled_over_tcp_refuses_its_first_boot.py` | As strict. It fails if there is no list of guests to remove. |
| `disk_unplugged_unseen_cannot_be_plugged_again.py` | Only its text has changed. |
| `hung_import_stops_neighbours.py` | Its subject, serving in place, has gone. |
| `vhost`'s `restarts.rs` and `threads.rs` | Stricter. Each row runs on the same server and on a new one, and reads the first sector. That a new hypervisor is served has moved to the story's `new-hypervisor`. |
| `ownership`'s `guests.rs` | Stricter, since it lists what is allowed. The deleted test of goodbyes was about version 10. |
| `saved_memory.rs`, `lab/outside/trials/guests.py` | As strict. They only read the new name. |

## The proofs in limits.md

- **Outdated memory under a later name** holds, because NBD gives both histories the same bytes.
- **Waking looks like booting** holds for a guest with unflushed writes. For one that had flushed everything it is a trade, and the text now says so.
- **Review 411** shows that no hook can prevent the lost reply's second guest. It does not cover libvirt's lock manager, and the service pauses nothing while no controller answers, so that guest may then run for longer than two seconds.
