# A return takes no turn on the link

Date: 2027-01-08. Status: in use. It follows [rollout-plans](rollout-plans.md).

## The problem

A rollout's last returns sent next to nothing, and took seconds where the model has 0.3. Lost packets and a lack of room for logs had been suspected. The timeline of every move in a fleet of five hosts showed something else.
A disk that is compared with its stale copy was treated as if all of it had to cross the link, in three places.

| where | what it cost |
| --- | --- |
| An agent starts a move when those ahead have 150 ms of the link left. | One host's returns began one after another, up to 330 ms apart. |
| The controller admits a copy only while its source has few moves. | A host that began with eight returns had its first copy admitted after 470 ms. |
| A batch is 3 ms of the link, which was 32 KiB. | Comparisons read in pieces that small. |

I first thought that comparisons paid for the link in advance. They do not.

## What was done

A move now says that it is comparing. Its bytes count at a drive's speed, a small one does not count against its source, and it reads 256 KiB at a time. Nothing changes on a slow drive.

The rollout's model also took every move to a VM's home for a comparison, even if the stale copy had given way, and it dropped stale copies in the order of their VMs' names. It now knows such a move for a copy, and drops the oldest first.

These are single runs of the five hosts on a loaded machine. The three parts of the first change were not measured apart.

| build | s | after the last host, s | MiB |
| --- | --- | --- | --- |
| before | 36.2 | 1.5 | 260 |
| comparisons leave the link alone | 35.5 | 0.5 | 260 |
| and the model knows of stale copies | 32.7 | 0.3 | 241 |

## With 18 hosts

b247c3a7 and both changes took turns on a quiet virtual machine with 32 cores, with four fleets side by side. The seeds 501 were new. These are the times over the best schedule.
The third round was cut off by my time limit, and what it left behind broke the new build's run. **So the new build has only two runs.** No run that ended broke a rule.

| fleet | before | after |
| --- | --- | --- |
| uplink, 501 | 1.16, 1.20, 1.21 | 1.11, 1.07 |
| giants, 401 | 1.25, 1.32, 1.43 | 1.21, 1.23 |
| standbys, 501 | 1.24, 1.25, 1.27 | 1.28, 1.23 |
| giants, 501 | 1.31, 1.38 | **1.39, 1.43** |

The last fleet got worse. Its forecasts halfway were 60 and 62 s before, and 62 and 66 s after, so the search had found worse plans. Whether that is luck or the change of the model is not known.

## Returns from waiting hosts still do not count as out

With `--return`, a VM that was put on a waiting host goes home as soon as its home is back. That host then sends the VM's changes without a place among `--max-out`. I tried leaving such an owner out of `bring_all_home`
until its host goes out. In the model, other VMs then take the room at its home. Each row has 60 made-up fleets, without a search.

| hosts, fill, `--max-out` | mean forecast, s: at once, held back | fleets with a third handoff: at once, held back |
| --- | --- | --- |
| 3, 50%, 1 | 19.2, 19.2 | 0, 20 |
| 6, 50%, 3 | 19.3, 19.5 | 0, 0 |
| 6, 80%, 1 | 58.8, 63.2 | 2, 26 |
| 12, 70%, 3 | 34.5, 41.4 | 0, 0 |
| 18, 70%, 3 | 48.6, 56.9 | 0, 0 |

A third handoff costs a guest more than a host that sends some changes, so this was dropped. To give the host a place for just that time has not been tried.

These runs also showed that 5 of 120 fleets that were 90% full were ordered a move to a host that was out. A copy that was to make room had been pushed on to a later berth, and was still ordered at once. The controller
fails such an order and asks again after 2 s, so it would cost only time. Such a copy now gets only a berth that is free. The test is `a_copy_that_makes_room_is_never_sent_to_a_host_that_is_out`.

## What is left

- With huge VMs the first plan is poor. Its forecast is 1.3 to 1.5 times the best, and later searches take about a tenth off that, when the first hosts have gone out. In the model, ten times the sketches took seed 401 from 1.31 to 1.15.
- Those fleets still copy 17 to 52 MiB after the last host, for the balance, which takes up to 2.8 s.
- To price an uneven end 8, 20 or 50 times as high as a byte, instead of 3, lowered the fullest host by at most one point on average, over 13 fleets in the model. It was dropped.
