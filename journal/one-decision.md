# A failover is one decision for a whole VM

Date: 2027-01-10. Status: in force.

## The problem

Each host had its own order, which saw only that host's disks. Six stories showed what followed: half of a VM was promoted, disks were swapped inside a rack that was given up, and a disk went to a host in its patch, or to a standby that could not apply its log.
The options below were compared by reasoning, and only the chosen ones were built.

## Where a VM on several hosts is stored

| option | verdict |
| --- | --- |
| One entry for a whole rack | It would be a new kind of entry, of 200 KB for 800 disks, which every step rewrites. |
| The whole VM in the entry of one of its hosts | The entry needs new fields, so such VMs could not be failed over until an upgrade was finished. |
| **Each host keeps its entry and its group. An order's entries share their id, and a VM's groups list the same disks** | Chosen. Nothing new is stored. A step writes several entries, so each round gives an entry to one transaction, and a step that finds no room waits 50 ms. |

## Which hosts are lost

An order could take along every host that is down. But an operator who accepts a loss vouches only for the hosts that were named. So a host counts if the order names it, or if it was to be failed over earlier and has been silent since, on the stricter of the two terms.
Two commands therefore bring back a VM that is spread over two racks. A new leader forgets the earlier one, which must then be repeated.

An order that only fences a guest is not held up by a disk on another dead host, because no disk changes hands.

## How a standby shows that it can serve

| option | verdict |
| --- | --- |
| Fail in `become_owner` | The point has been dropped by then, and the second try would succeed. The old owner has also lost the disk. |
| Let an asynchronous standby run a held promotion | It changes the state machine and needs the new protocol. `disk force-start` has no stages, and would stay unguarded. |
| Apply the log whenever the owner is silent | That happens at every hiccup, and makes a standby save blocks for its pins. |
| **Apply it when the leader has the copy examined** | Chosen. The question and its answer existed, and both commands can wait for them. A report gains one optional field. |

An older agent answers without applying its log, and an owner may stream again after the answer. So a replica also checks its point before it claims the disk.

## Size

With scripted agents and an unoptimised controller in one process, on a machine at a load of 50, a dead rack of 40 hosts with 20 disks each was failed over by one order. Each VM lay on two hosts, and 32 disks had 256 snapshots.
The dry run and the failover took 25 s together. It has not been timed with real agents.

## Wrong guesses

- The first build reported a standby's fault as a blockage while its promotion was under way. But such a promotion is given up after 30 s with that cause, which is a better answer than exit 3.
- It also borrowed a stream's figures twice in one report. A writer between the two stopped the agent for good, which three acceptance tests showed.
- In the generated clusters, the scripted agents sent their requests one after the other. The standbys of a VM wait for each other, so with dozens of VMs they never met. Real agents send those at once.
