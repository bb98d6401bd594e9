# A small rollout follows a plan

Date: 2027-01-08. Status: in use. It builds on [the schedule of a rollout](rollout-schedule.md).

## The problem

Berths keep the hosts that are out from waiting in a circle, and look no further. With real agents, one fleet that was 90% full got stuck, and another handed a VM over three times.
Fleets with huge VMs or a thin uplink took up to 1.45 times the best schedule in the model, and those with many standbys sent up to 1.28 times its bytes.

Two measurements showed where the time went. They are over the seeds 1 to 4 of each kind, as times over the best schedule.

| | giants | uplink | standbys |
| --- | --- | --- | --- |
| berths, the best of 100 settings | 1.33 | 1.27 | 1.21 |
| the best of 2,000, which takes 8 s | 1.23 | 1.22 | 1.18 |
| the yardstick's own search, with 7% slower links, 3.7% less room and 0.28 s more for each turn, as the product has | 1.16 | 1.12 | 1.13 |

So about 1.14 is the price of being real, before the canary and the last balancing. The rest was the schedule. The best of many tries is also a lucky one, and a real run loses that luck with its first delay.
That is how a forecast with no third handoff could end in one.

## The options

| option | verdict |
| --- | --- |
| Try more settings. | It gains too slowly, and keeps no luck. |
| Check in each round that a cautious, serial rollout could still finish. | Not built. It would prevent third handoffs, and gain no time. |
| A separate, flat simulator, perhaps ten times as fast as a sketch. | Not built. It could not ask the rule of placement, so it would be of no use where memory binds. |
| **Sketch whole rollouts with no berths, and follow the best as a list of steps.** | Kept. The model checks each plan, and each step is checked again when it is taken. |

A step waits only for earlier steps that it could hinder, so a plan completes in any timing. The search goes on, and a new plan must beat the old from the present state. A plan lives only in the leader's memory.
It counts on every host and every move, so berths take over when a host is silent, overdue or held up, or when a disk cannot move. They also steer fleets of over 2,000 VMs, for which nothing has changed.

## What each change gained

These are means in the model, with one search of 2,000 sketches on one thread. The first rows are over 29 fleets of all kinds. The others are over 20 of the three hard kinds, and their noise is about 0.01.

| change | time | bytes |
| --- | --- | --- |
| sketches and plans, with a byte priced by its share of all bytes | 1.180 to 1.152 | 1.030 to 1.009 |
| give a hopeless sketch up early, and count owed room only when asked | a sketch takes 0.2 ms instead of 0.4 | |
| price an unpatched host at 0.4 instead of 1 | −0.01 to −0.02 | 0 |
| give a fresh host to the largest VM that waits (dropped) | +0.025 | +0.006 |
| let a host's room be spared for large VMs (dropped) | +0.019 | +0.006 |
| begin with hosts that wait, that pack, or that take their disks back (dropped) | +0.03, 0, 0 | 0 |
| prefer the last sketch's destinations, mildly or strongly (dropped) | 0, +0.033 | +0.012 |
| shuffle neighbours in the order (dropped) | +0.024 | +0.012 |
| a temperature that is five times lower, or three times higher | +0.03 | 0 |
| 5,000 and 15,000 sketches instead of 2,000 | 1.217 to 1.204 and 1.190 | 1.026 to 1.021 and 1.012 |

I had expected the two rules for large VMs to help most. Both take away choices with which the search does better.

The search that goes on gains more than any of these. With four searches after every 2 s of the model, eight fleets with huge VMs took 1.11 to 1.24, and 1.17 on average. Their first plans had said 1.21.

## Room that was not there

The scheduler took a copy that leaves to free all that a new copy is charged. But of a stale copy only the image counts as room. So an emptied host of 80 MiB came back with about 1.1 MiB less than its berths needed,
in a fleet where each host has 8. That may be why the full fleet stuck. Each copy now has a residue. On such a drive a copy's own files were measured at 32 to 48 KiB, and at about 116 KiB with a log.

## Last resorts

A rollout in which nothing moves tries these in turn. It first waits 4 s and for a whole search, because a report that lags can make a fleet look stuck.

1. A draining host waits again, if that lets some host be emptied. Each retreat thus ends in a patch, and they cannot go on for ever.
2. Small VMs leave a waiting host, to clear a gap for a large one. They are still handed over only twice, and that host [counts as out](bugs/review-1260-waiting-hosts-sent-beyond-the-limit.md).
3. A VM is handed over a third time.
4. A VM shares a rack with its standby.
5. Two hosts that stay in [exchange VMs](bugs/full-fleet-finds-no-way-on.md).

With the second, four fleets that are 90% full with no slack for their files, and that could not begin, complete in the model with no third handoff. One needs up to 100 tries. They take 1.5 to 2 times the yardstick, which has 60% more free space.

## The time left

Every host was expected to be down for the mean time of those that were back. `fleet-mixed` has one old host, and if that is the canary, its reboot is assumed for all.
That would explain about half of the one estimate that was off by 72%, of which no log was kept. A host is now judged by those with a like link.

After 10 s the model also slows every link to the most that a host has been seen to send. That sum left out the moves that were too young to have a pace, which in a small fleet is most of them.
One logged forecast rose by 16% at that moment. Young moves now count with what they send.

## With real agents

**There was no quiet machine.** These are single runs of 5f71970a's scheduler, optimized, on a shared machine of 32 cores. The seeds 401 were new, and 101 and 211 are those that had failed.
Every rule held and every byte was right in each, with at most two handoffs a VM.

| fleet | the machine's load | s | of which after the last host | over the best | bytes over the best | the dry run's error | worst error of `seconds_left` | fills after, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fleet-mixed` | 59 | 48.5 | 1.2 | 1.04 | 0.94 | 2% | 9% | 58 to 94 |
| the same, moving standbys | 105 | 60.1 | 1.2 | 1.29 | 1.12 | 16% | 21% | 58 to 82 |
| uplink, 401 | 97 | 48.5 | 1.3 | 1.23 | 0.98 | 3% | 10% | 63 to 91 |
| uneven, 401 | 60 | 46.9 | 1.4 | **1.253** | 1.00 | 2% | 8% | 58 to 84 |
| giants, 401 | 106 | 53.8 | 4.4 | **1.34** | 1.06 | 2% | 9% | 68 to 91 |
| standbys, 401 | 72 | 23.9 | 0.5 | **1.35** | 1.00 | 15% | 14% | 65 to 85 |
| full, 101 | 72 | 84.4 | 2.1 | **1.34** | 1.04 | 0% | 11% | 81 to 95 |
| full, 211 | 87 | 89.7 | 2.4 | **1.47** | 1.05 | 19% | **20.3%** | 70 to 95 |

So bytes meet their target, and time has not been shown to. Before the fix for young moves, three runs of giants with seed 1 took 1.29, 1.43 and 1.51, and one of standbys with seed 4 took 1.46.
Twelve runs with the seeds 301 to 303, four at a time, had a virtual machine whose own host was starved. Six were cut off by their time limits. The others took 1.9 to 4.4 times the best and sent 0.95 to 1.12 times its bytes.

## Against berths alone

Those figures looked worse than the earlier ones of a quiet machine, which had other seeds. So 8d2f23ed, which has no plans, and 19315581 took turns on a virtual machine with 32 cores. Both were optimized, without LTO.
The four fleets ran side by side. These are the times over the best schedule, in the order of the rounds. In the first round the machine's host stole 866 and 590 CPU-seconds, and in the others at most 27.

| fleet | berths alone | plans | bytes with berths alone | bytes with plans |
| --- | --- | --- | --- | --- |
| uneven, 401 | 1.39, 1.29, 1.27 | 1.48, 1.16, 1.20 | 0.99 to 1.07 | 0.99 to 1.01 |
| standbys, 401 | 1.47, 1.39, 1.28 | 1.56, 1.32, 1.24 | 1.06 to 1.10 | 0.97 to 0.99 |
| giants, 401 | 1.42, 1.28, 1.40 | 1.50, 1.32, 1.28 | 1.05 to 1.09 | 1.03 |
| full, 211 | 1.21, 1.23, 1.26 | 1.48, 1.24, 1.28 | 1.04 to 1.06 | 1.04 to 1.05 |

No run broke a rule. On a quiet machine plans gain about 0.1 and 0.06 on the first two, and the others are within the noise. Their searches add about 100 CPU-seconds to a run.
In the starved round plans did worse on all four. One round cannot tell whether they suffer more from delays, since the time was stolen at different moments.

## A longer first search

The hosts that go out first are chosen by the first search, which took 0.3 s however long the rollout. It now takes a hundredth of the forecast, up to 2 s. These are the model's times over the best after one search on one thread,
for the seeds 1 to 3 of `giants`, `standbys`, `uplink` and `spare`, each searched twice. In `spare`, nearly all the free space is behind one rack's uplink.

| tries | CPU, s | mean | worst | bytes, mean |
| --- | --- | --- | --- | --- |
| 5 | 0.2 | 1.25 | 1.44 | 1.04 |
| 20 | 0.8 | 1.21 | 1.36 | 1.02 |
| 100 | 3.0 | 1.18 | 1.33 | 1.01 |

Later searches make up for some of that, so a real rollout gains less. The benchmark's rollouts are too short to gain.

These are all the real runs of 2fc2a406, optimized, on a shared machine. Each finished, and every promise held.

| fleet | the machine's load | time over the best | bytes over the best |
| --- | --- | --- | --- |
| `fleet-mixed`, whose target is 1.1 | 42, 95, 198 | **1.13, 1.22, 1.34** | 1.01, 0.94, 0.97 |
| `spare`, seed 2 | 40 | 1.24 | 1.01 |
| `giants`, seed 1 | 17, 33 | **1.75, 1.58** | 1.09, **1.12** |
| `full`, seed 1 | 203 | **2.23** | 1.06 |

The load does not explain `giants`, whose second dry run said 1.35. In that run hosts waited up to 6 s for room on others, some streams ended for lack of space, and a move of 1 MiB took 5.9 s.
That move was never admitted at the host that the scheduler had chosen, and was redirected after the usual 5 s. [Where the time goes](rollout-times.md) has the causes.

## What is left

- With huge VMs, returns that send nothing to the last hosts take 2 to 3.5 s, where the model has 0.3. They are admitted at once. Lost packets and a lack of room for logs are the suspects.
  To balance 1.5 points further than needed, so as to save a second round, gained nothing in one run.
- Of two real fleets that were 90% full with no slack, the dry run of seed 401 still found no way, although the model does. Seed 402 completed in about 150 s, and the rig counted the hosts of the second last resort as out.
- The model has fixed times for the start and the end of a move, so its estimates are too low on a starved machine.
