# Where a rollout's time goes

Date: 2027-01-10. It follows [the plans](rollout-plans.md), whose last runs had missed every target.

## How it is counted

A rollout has as many *places* as hosts may be out. It lasts as long as all that is done in those places, divided by their number. So each row below is the sum over the hosts, divided by three, and a column adds up to the rollout's time.
`tidewater-fleet rollout run` prints this table from the times of the turns and of the moves. The *limit* is the bound of [the schedule](rollout-schedule.md): every VM without a standby crosses its link once at 99%, and each host reboots.
The *best* is the schedule that an independent search finds, with free handoffs, no canary and no balance at the end.

Each fleet has 18 real agents, about 1 GiB, links of 100 Mb/s and reboots of 2 s. Drives are in memory, so no time goes to them. That is the largest size at which the links bind and not this machine. [Scale](../docs/scale.md) has thousands of empty hosts.

## Before

These are single runs of 229de482 on a machine of 32 cores of its own, with the four fleets side by side and the new seed 901. They are the best of its three rounds, and the only one in which that machine's host took no time away.

| s | `fleet-mixed` | `giants` | `standbys` | `spare` |
| --- | --- | --- | --- | --- |
| sending, at the speed of the link | 27.5 | 32.1 | 6.8 | 22.8 |
| moves under way, and slower than that | 4.4 | **6.6** | 1.1 | 3.7 |
| no move, for lack of room or of a standby | 0.3 | 0.6 | 0.1 | 1.9 |
| empty, until it was handed out | 0.8 | 0.6 | 1.9 | 0.6 |
| rebooting | 13.0 | 12.0 | 12.0 | 12.0 |
| started, until it counted as back | **2.6** | **2.8** | **3.1** | **3.1** |
| a place stood empty | 1.0 | 1.6 | 0.6 | 1.2 |
| after the last host | 0.8 | 0.9 | 0.3 | 0.3 |
| in all | 50.3 | 57.1 | 25.8 | 45.5 |
| over the best | 1.08 | 1.31 | 1.37 | 1.25 |
| the other two rounds, with the seeds 902 and 903 | 1.17, 1.16 | 1.43, 1.47 | 1.75, 1.39 | 1.27, 1.25 |

So hosts mostly sent or rebooted, and the rest was waiting for each other.

## What was found

| cause | how it showed | what was done |
| --- | --- | --- |
| A host that is back is where the next disks go, and its standbys are late from the reboot. So it read those moves at 30% of its link for 2 s, and at 90% for 30 s. | Moves of 5 MiB took 4 s, and their senders had zero windows. | Lag counts only once the agent has run for 2 s. |
| A port that was still closed was tried again after 0.5 s. The owners of the host's standbys waited out a pause of up to 0.7 s, or TCP's second. | Nearly every host took 0.52 s from its start until it was done. | A new run of the agent is inspected at once. The leader then asks the owners to report, which makes them dial again. |
| A tight plan's room was gone when its move came to be admitted. | One host stood still for 5 s in one of the first six runs. | Such a move is sent elsewhere after 0.5 s. |
| The small files of a stale copy, which have grown to 72 KiB and more, did not count as room. | An emptied host came back 1.4 MiB smaller. In the model, each 0.8 MiB a host adds 0.2 to the ratio of a fleet that is 90% full. | They count. |
| A slow host was expected to reboot like the others. | It was left for last, and two places stood empty for 4 s. | A slower kind is expected to take twice as long, until one is back. |

**My first guess was wrong.** I had expected the scheduler and admission to count room differently. They ask the same ledger, which only changes between the two questions.
Lost packets were my second guess for the slow moves. A sample of the TCP tables showed no retransmission on any open stream.

The first two changes were measured together, but show in different rows. On `giants` with seed 1 the row of slow moves fell from 8.7 to 3.9 s, that of coming back from 2.8 to 0.9 s, and the ratio from 1.57 to 1.24.
The earlier run shared its 12 cores with two other fleets, so some of that is the machine's. With three fleets at once and the machine short of memory, the new build took 1.59.
Counting the small files took `full` with seed 2 from 98 to 89 s, in one run each and together with the third change. The last change has not been measured.

## After

These are single runs with all but that last change. Each had 12 cores to itself, on a machine whose other cores were overloaded. Every rule held, and every byte was right.

| s | `fleet-mixed` | `giants` | `standbys` | `spare` |
| --- | --- | --- | --- | --- |
| sending, at the speed of the link | 28.3 | 31.4 | 6.8 | 22.3 |
| moves under way, and slower than that | 4.4 | 4.8 | 1.7 | 4.0 |
| no move, for lack of room or of a standby | 0.0 | 0.4 | 0.1 | 1.0 |
| empty, until it was handed out | 0.9 | 0.6 | 1.1 | 0.6 |
| rebooting | 13.0 | 12.0 | 12.0 | 12.0 |
| started, until it counted as back | 2.2 | 1.2 | 2.0 | 1.5 |
| a place stood empty | 1.9 | 1.5 | 0.5 | 1.1 |
| after the last host | 0.4 | 0.5 | 0.1 | 0.3 |
| in all | 51.2 | 52.5 | 24.3 | 42.7 |
| over the limit | 1.30 | 1.31 | 1.31 | 1.25 |
| over the best; the target is 1.1 for the first and 1.25 for the others | **1.101** | 1.20 | **1.29** | 1.17 |
| bytes over the best | 0.97 | 1.01 | 1.00 | 0.95 |
| half, 90% and all of the hosts were empty at | 22, 48, 48 | 23, 49, 50 | 11, 22, 22 | 18, 39, 40 |
| they were back at | 25, 50, 51 | 25, 51, 52 | 14, 24, 24 | 20, 42, 42 |

The tail from 90% on is under a second, because the last three hosts end together. They are last only because the plan put them there. On six cores `fleet-mixed` took 1.13, with its slow host last. `full` with seed 2 took **1.41**, and was cut off before its bytes were read back.

## A comparison that failed

The new build took turns with 229de482 on the quiet machine, and **did worse: 1.15, 1.38 and 1.34 on `fleet-mixed`, and 6 of its 18 runs were cut off after 135 s.** That says little, for two reasons.
I gave it six fleets at once and the old build four, which kept 18 cores busy on average. Coming back then cost up to 12 s, probably because the reboots queued for the kernel and the processors.
And it had a fault that e7ce5d64 had just brought in. A standby with a pinned cut wanted 5 MiB to spare, so on a full host it never advanced, and the run waited for it. That was seen in a run here, and 37b4344b mends it.
The runs in the table above have that fault too. **No fair comparison of the two builds has been made.**

## What stands in the way

- **Headers.** Links carry 94% of data, and the best schedule assumes 99%. That is 1.5 s of the row of slow moves, or 0.04. The rest is two senders on one destination, and each host's last handoff.
- **A fixed 0.3 to 0.5 s a host,** for two round trips before it is handed out, the worker's start, and its reports afterwards. That is 13% of `standbys`, where a turn takes 4 s. With a reboot of 15 minutes it is nothing.
- **The canary,** for which two places wait up to one reboot.
- **Room in a full fleet.** A host of `full` has 7.2 MiB where the best schedule has 8, because of the reserve and of 76 to 170 KiB of files for each copy. The model took 1.1 to 1.3 with 7.7 MiB, and 1.3 to 1.5 with 6.9.
- **The search.** Ten times as many tries take the model from 1.28 to 1.22 on `giants`, and from 1.21 to 1.18 on `standbys`. The first hosts are chosen after 0.3 s.
- **A return can lose its stale copy** between the scheduler's look and its move, and is then sent whole. That cost 12 to 58 MiB in two runs of `giants`.

## New fleets on a quiet machine

These are runs of 434f272c with the haste that is described below, optimized without LTO, on 32 cores of their own. Four fleets ran side by side. The seeds 2701 to 2703 had never been used, and each generated fleet ran once.
Every rule held, and every byte was right. The bytes have a target of 1.1.

| fleet | time over the best | without haste, at the same time | bytes over the best |
| --- | --- | --- | --- |
| `fleet-mixed`, three runs; the target is 1.1 | 1.04, 1.05, 1.05 | | 0.94, 0.94, 0.99 |
| `spare`, `mixed`, `uneven`, `slow`, `uplink` | 1.15, 1.15, 1.16, 1.17, 1.19 | | 0.99 to 1.08 |
| `giants` | **1.32** | | **1.15** |
| `standbys` | **1.29, 1.27, 1.40** | 1.33, 1.29, 1.37 | 0.99, 1.07, 0.99 |
| `full` | **1.44, 1.38, 1.40** | 1.47, 1.41, 1.41 | **1.12, 1.14,** 1.09 |
| the first `full`, with disks, drives and links twice as large | 1.09 | | **1.12** |

**Haste.** A plan's next step often waits for room that only a later report shows, and a report woke no round. For half a second after each change there is now a round every 20 ms.
Five of the six pairs gained 0.01 to 0.03, and one lost 0.03. That is less than the seeds differ, so the gain is likely and not proved.

**What was tried in the model,** on the seeds 1 to 6 of each kind, each with three searches of 20 tries. Its noise is about 0.01. Nothing here was kept.

| change | `standbys` | `full` |
| --- | --- | --- |
| none | 1.199 | 1.068 |
| a temperature of 0.001, or of 0.008 | 1.203, 1.219 | 1.066, 1.063 |
| half the price for a byte | 1.193, with 2% more bytes | 1.063 |
| no price for a handoff, or a third for an uneven end | 1.209, 1.202 | 1.063, 1.064 |
| first send whatever fits a patched host | 1.204 | 1.060 |
| prefer the tightest fit | 1.209 | 1.065 |
| twice the price for an unpatched host | 1.204 | 1.065 |
| more chance in the choice of a host | 1.199 | 1.066 |
| more changes of the order, or fewer | 1.201, 1.224 | 1.061, 1.058 |

With 0.8 MiB less room on each host, the most promising mixtures gained at most 0.02 on either kind, and `standbys` then sent up to 3% more. So the search is not what misses the targets.

**Why each misses.**

- **`full`, by 0.13 to 0.19.** A host has about 8 MiB free, and the small files of its 20 or so copies take a good part of that, which the best schedule need not find room for. Hosts spend 15 to 25 s waiting for room, and then share the link of the one that has some.
  In the model, 0.8 MiB less on each host adds about 0.1. The same fleet at twice the size, where those files weigh half as much, took 1.09 instead of 1.44. That is one run, but it suggests that real drives would meet the target.
- **`standbys`, by 0.02 to 0.15.** Such a rollout takes 22 s, of which 12 are reboots. Handing a host out and counting it as back take 0.5 to 0.6 s together, or 2.9 to 3.9 s in all, and the best schedule has neither. That is about 0.2.
  It is the wait for evidence that the host is safe, and that its standbys follow again. The canary added 0.04 in the model, on two fleets. Beside a real reboot of minutes, that wait would be nothing.
- **`giants`, by 0.07.** It sent 1.15 times the bytes, which by itself is about 0.09 of the time. An earlier seed took 1.20. I did not find out whether those bytes were detours, or returns that had lost their stale copies.

**A standby can fall behind.** In one of the seven runs of `full`, without haste, one lagged by 33 s while its host was up. In the other 21 runs no lag reached a second. A rollout fills a host until half its headroom is left, which is 0.2 MiB here, so
its catch-up probably lacked room. No log was kept. Holding room back for standbys was not built, because room is what such a fleet lacks.
