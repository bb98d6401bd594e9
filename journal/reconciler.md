# Intents and one reconciler

Date: 2027-01-08. Status: in force.

## The problem

One stored entry stood for four operations, which flags told apart, and it listed every disk, so it could not pass 1 MiB. Mending had a loop of its own. Disks, machines and standbys' replacements each had their own reading of
which order comes first, and reviews 474, 630, 634, 790, 792, 794, 795 and 813 were all collisions between those. A rollout and a rebalancing would have added a case for each.

Every round also scanned all hosts, rested for 25 ms, and ran the planner in the task that carries out failovers and roll calls.

## What was built

An intent is stored. `demand` says what one intent wants of one group, `goal` settles all of a group's demands, and `step` gives the next change. An agenda of woken subjects and deadlines says which groups to look at.

| question | chosen | the others, and why not |
| --- | --- | --- |
| Where are homes stored? | In one entry for each evacuated host, written with its cordon. Nothing moves until all are stored. | One for each group would add 6,000 writes to an order of 6,000 moves, where this adds 300. A field in the disk's record would reach every agent and both models. |
| Does `step` also choose hosts and admit moves? | No. The planner does that for all goals together, in a task of its own. | Admission compares all of a link's moves, so a choice for one group needs the others anyway. In one loop, a long plan would hold up a migration whose guest is paused. |
| Are goals cached? | No. A round works them out again, in slices. | A goal from before a handoff, with the record from after it, would start a second move. |
| Is an operator's abort stored as an entry? | No. The move's ending is that statement, and `must_stay` reads it. | Version 9 cannot store such an entry, so there would have been two mechanisms. |
| What is stored during an upgrade? | The entry of version 9, which the catalog turns into an intent. It is migrated after `upgrade finish`. | Refusing evacuations meanwhile would break the way in which hosts are upgraded. |
| Does a waiting group get an exact deadline? | No. It is looked at four times a second. Only a host's silence has an exact one. | A move has several timeouts, and each that was forgotten would be a move that hangs. |

The sweep checks 256 subjects a second, and counts what it finds twice in a row. With a temporary probe it found nothing in the controller's API tests, 124 acceptance tests and about 90 stories of fixed defects.
A miss is seen only if it lasts for a second or two, so short tests prove little. One API test therefore loses a resting standby in each of three ways.

## Figures

These are from a shared machine of 32 cores with a load of 70 to 150, so **the times are noisy**. The builds were optimized, and ran alternately. The later one also has the ledger of space, the rules of placement and the stored log of events.

| | before | after |
| --- | --- | --- |
| `vm move` of two disks of 1 MiB to their standbys, from order to end: median of ten, ms | 84, 86, 84 | 62, 47, 43 |
| `evacuate` of 6,000 disks is answered, s; the target is 1 | 1.85, 2.39, 1.82 | **3.92, 1.63**, 1.00 |
| the controller's CPU time meanwhile, s | 2.6, 2.9, 2.4 | 2.3, 2.1, 1.8 |
| cores at rest | 0.69, 0.53, 0.64 | 0.46, 0.43, 0.51 |
| cores while those moves wait | 0.84, 0.89, 0.89 | 0.58, **1.16, 1.31** |
| the most disks sent to one host; the mean is 3.5 | 15, 14, 14 | 5, 5, 5 |

The first row has two real agents. The others have one controller with four threads, one member of etcd in memory, and `tidewater-fleet light --hosts 2000`, with 20 disks on each of the 300 hosts that are evacuated.
One further run of the earlier build failed while its disks were being created.

The fastest answer spent about 0.27 s on the check, 0.09 s on cordons and homes, 0.29 s on the round, and 0.22 s on storing 6,000 moves. Using the check's plan as the first round would save about a sixth.
It was left out, because a check lets returns stand back, so its plan is not always the real one.

On an idle machine with 32 cores of Zen 3, the command `evacuate` of 77d8728d took **1.24 and 1.41 s** for the same 6,000 disks, from its start to its exit. The figure of a third run was lost. So the load does not explain the miss.

## What went wrong

- **The first version answered in 2.0 to 3.6 s,** partly under a profiler. The loop began a round as soon as the intent was stored, and the request waited for that round and then ran its own. A request now takes its turn first.
- **Choosing hosts took 31% of the processor's time.** A round with a thousand placements now compares 8 hosts for each, and not 64. The load hid what each of these two changes gains alone.
- **That sent 104 disks to each of 8 hosts.** A search runs on from a random name, and every one that began among the evacuated hosts ended at the same few. The bias had always been there. A search now begins at an open host.
- **Refusing an evacuation whose next standby has no host also refused preparations,** which two stories showed. A preparation hands nothing over, so only its dry run lists that.
- **The table of pairs was wrong twice, and the code was not.** An intent whose move was aborted still wants its standby moved, and a lower intent with a fixed destination waits for that.

## What is left

A round reads every group that an active intent covers. [controller-cost](controller-cost.md) has how the scans of hosts and standbys were removed.
A replacement still does not name the intent that wants it.
