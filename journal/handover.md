# A disk passes to the next guest only by a handover

Date: 2027-01-08. Status: in force. It replaces [second-boots](second-boots.md), and the rule for a migration in [fencing](fencing.md).

## The problem

An attachment named a host. What has a cache, and so must be fenced, is a hypervisor's process. Any number of processes could use one attachment, and a disk could have sixteen
attachments, each of which could take the disk by writing. The code worked out from first reads, goodbyes, timers and 13 bits of guest memory which process it was talking to.

We knew from the count. Fifteen open defects had this cause, five of them losing data, and most were the remainder of an earlier fix. Each of their entries says in its own way that the bytes on a
connection do not show whether a guest has booted or migrated.

## The decision

1. **An attachment serves one process.** The kernel names the peer of a Unix socket. The record holds its boot, id and start time, and counts such *runs*.
2. **A disk has one holder and at most one successor,** whose requests wait. A successor ends with its holder.
3. **Only a handover makes the successor the holder.** It names the holder's run and the successor, and is one transaction for all of a VM's disks.
4. **Saved memory names its run,** and a restore is a migration whose source is a file.
5. **The owner serves a run only once it and its sync standby have stored it.**

| option | why not |
| --- | --- |
| Go on refining the guess. | The count of open defects went from 32 to 36 to 45. |
| Give each run a socket of its own. | libvirt ignores the XML that a hook returns for a boot, so every start would have to rewrite the definition. |
| Hand over when the source exits, or is detached. | A source that misses libvirt's last reply resumes, writes, and may then exit in good order. The model finds that in 11 steps. |
| Hand over at the successor's first request, as Ceph's lock does. | It fails in the same way, in 9 steps. |
| Keep runs only in the registry. | A restore forgets them, which is [review 752](bugs/review-752-restore-forgets-a-second-boot.md). |
| Report the end of a run, and do not record it. | A new leader, and any leader while the host is down, could not tell a stopped VM from an idle one. Recording it costs one swap and one sync for each copy at each shutdown. |
| Put a hash of the process into a run's name, so that a restore cannot give one name out twice. | The hook must stamp a migration's XML before the process exists. Instead, two lists that give one count to two processes merge into a fence of that attachment. |

## The models

Both are in `crates/ownership/tests/model/fence`, and run the record's rules and the owner's fence that ship.

The first has slow stores and writes, a crash, and a move or a promotion, over two boots and two changes of host. It checks that no write lands after its fence or after a later run's, and that a successor is served nothing.
It has 1,429,245 states if the last change is forced, and 1,826,942 if it is a migration.

The second has caches. Processes boot, migrate, resume, save and are restored, and handovers arrive late and repeatedly. With three attachments and four processes it has 57,223 states. With two and three, a restore of the
registry through the real roll call, changes of owner and restarts of the agents, it has 434,916. No process writes from an outdated cache. Each weakened variant fails:

| variant | shortest failure |
| --- | --- |
| All clients of an attachment are one process, as on TCP. | One writes from a cache that another has outdated. |
| A restore does not check its run. | Memory is restored after a later boot. |
| The handover follows the source's exit, or the successor's first request. | The source has resumed and written. |
| The handover names only the successor. | A guest that was fenced migrates to the new holder's successor. |
| The handover names only the holder. | A late one goes to the successor of a second restore. |
| Memory is saved from a guest that runs on. | It has the same name as the later state. This stays a limit. |
| The owner serves a run that it has not stored. | A restored registry lets a second process in, and then the first again. |
| The owner reports only the list that it enforces. | It stores a run just after the roll call, with the same result. |
| The standby stores the list after the owner. | The owner is lost together with the registry. |

The last three were not in the first design, which had no restore. Each added a rule: requests carry their run to the owner, a report includes the list that is being stored, and the standby stores first.

## Wrong guesses

- **That `disk handover --to HOST` names both sides.** The command reads the holder from the record, so for a script it is the variant that names only the successor. A VM that was fenced by a failover could be evacuated with its old memory,
  which the marks in guest memory used to stop. The author of the stories saw this, and I had not. Hence `--from`, which the examples pass, and the refusal of a successor whose holder's process has exited.
  For a script that leaves `--from` out, [the marks stop it again](bugs/review-960-fenced-memory-passes-for-the-holders.md), and on NBD it is a limit.
- **That the second model had found a bug.** A restore gave an attachment's number out again, and a process with the first name used the second attachment. But nobody has a name until the request is answered, and the
  controller fails a request whose registry has restarted since its decision. The model now has that rule.

## Version 9

The stored list is encoded by position, in a file and between agents. The run went into two new variants of the old newcomer's stage, so nothing needed converting, and a list without runs is byte for byte what version 9 writes.
Runs and successors wait for `upgrade finish`.

Old lists are kept as they are, because an old controller compares them with its own. Their newcomers count as successors. One that has been served reads also holds the holder's writes back, since nothing would record any more that those outdate it.
An old owner may still end a newcomer, but no longer promote one. So a migration that is under way when the controllers are upgraded waits for `disk handover`, and the alert says so.

## What it costs

- A new process needs a controller, and waits for one swap and a sync on the owner and its standby. A migrated guest's first request waits for the same.
- Scripts that migrate or restore must change. The old flag fails before they migrate.
- A hypervisor that has had a disk unplugged keeps its run, so the detach needs `--force`.
- A host whose attachment was used over TCP is not safe to power off until it is detached.

What cannot be fixed: two clients on one TCP export, a handover after the source has resumed, and memory that is restored on NBD without `--resume`.

## Tests that were replaced

| old check | new check |
| --- | --- |
| The fence's model: a newcomer's first write fences the others, unless it has read and another has written. | Its promises about fences and the order of writes stay, now for runs. "No guest writes if another has written since it first read" is the second model's promise, for every process. |
| `ownership/tests/attachments.rs`: a second boot never becomes the writer; a late takeover revives nobody; `--force` picks among a host's attachments; rivals; ancestors. | `only_a_handover_makes_a_successor_the_holder`, `a_late_handover_neither_revives_a_successor_nor_promotes_a_later_one`, `neither_side_of_a_migration_gets_a_second_process` and `saved_memory_is_restored_once_and_never_after_a_later_boot`. Rivals and ancestors no longer exist. |
| `roll_call.rs`: a restored record has no fenced ancestor. | `a_restored_record_refuses_memory_from_before_a_run_that_it_had_forgotten` |
| The controller's four tests of arrivals and lineages, and that of a namesake's marks. | `controller/tests/api/handovers.rs`. A run's name includes its disk, which the tests of saved memory and of a handover check. |
| The simulation of failovers lets a newcomer's write take over. | It hands over at a random step. |
