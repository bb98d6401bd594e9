# Crowded drives

Date: 2027-01-10. Status: in force. It follows [scattered-disks](scattered-disks.md), and corrects two of its rules.

All figures are single runs of `tidewater-bench evacuate --tls --guests vhost --lane-workers --guest-cores 4` on a quiet machine of 32 cores. The commit "Try settings of the copy path, from the environment" has the switches and the scripts.

## A drive with slow flushes starved its guests

The rig's drive with flushes of 1 ms serves one request at a time. The guests of `life-thin` saturate the source's by themselves, and stall for 0.25 to 0.4 s before any order. During the evacuation the worst guest kept 0.05 of its rate.

**We expected a guest of the source, and it was the reader on the destination.** The breakdown showed two causes.

- **All fourteen moves ran at once.** A copy that waits for a drive keeps later ones off it, but that claim lapsed after 15 ms, and each sync there takes longer. A copy of small pieces made no claim at all, since one file cannot fill a fast drive with those.
- **A destination's lanes were hardly limited.** Two discounts multiplied, so a frame counted as a sixteenth of its size, and 18 to 64 frames fitted beside guests.

| `life-thin --scale 0.25 --flush-us 1000`, four runs side by side | seconds | the worst guest's worst 2 s | the longest handoff, ms |
| --- | --- | --- | --- |
| b108e9c6 | 17.2 | 0.05 | 239 |
| rests, for a loss of 50% | 17.7 | 0.22 | 94 |
| *claims:* they last 100 ms, and small pieces make them too if they go slowly | 19.5 | 0.19 | 73 |
| claims and rests | 22.9 | 0.51 | 70 |
| **claims, and frames count in full while a turn takes 1 ms** | 18.9 | 0.47 | 128 |
| claims, and one request at a time once a guest has waited for 2 ms | over 25 | 0.49 | 43 |
| claims, and two once it has waited for 1 ms | over 25 | 0.63 | 39 |
| claims, and one of 128 KiB then | over 25 | 0.69 | 48 |

The rows with claims also had the planner look ahead by the measured rate. That was dropped, since it concerns only tiny disks. A stream makes the long claim only once it is 0.3 s old, because it has no rate before that, and `host:5` began slowly without that condition.

Going by the guests' own latency spares them more, but 6 to 11 of the 14 disks had not left after 25 s. On the fast drive it also made `life-host` slower, at 1.26, and left its neighbour 0.85. The chosen rule cost nothing there: 1.20 as before, and the neighbour kept 1.0.
That neighbour is a noisy measure, though. It kept 0.90 and 1.0 in two runs without any change.

## The link was half empty while guests filled holes

| change | `life-thin`, over the wire limit | `host:5` |
| --- | --- | --- |
| none | 1.43 | 1.26 |
| A batch's allocations take the whole file once. | 1.33 | |
| Four moves are admitted, and the agent tries the next after 0.1 s in place of 0.3. | 1.28 | |
| both; `life-thin` also with the claims | 1.26 | 1.19 |

On ext4 each allocation waits for all of the file's reads. A batch made about twenty, and the copy's reads slipped in between any two, so each waited anew. That gain holds at any size.

The second is a gain for small disks only, because the planner finds an idle link by itself after 1.5 s. Four moves for every fast link would also have overridden its rule for busy guests, on disks of terabytes. So it admits four only while its moves should end within those 1.5 s.
The earlier lead, to count a guest's new pieces as scatter, was not built: the count of pieces trails by seconds, and those two disks are at its threshold.

## What was only looked at

**The tracker of `life-random` is not its limit.** It computes for 72% of the time, and about half of that is the kernel's submission of writes. Its largest function of our own is the search among pending checksums, at 12%.
The link is 95% full for the first third, and then falls to 25% while half of the sending lanes have no work. The move needs only one pass. So the destination takes the mirrored writes too slowly, and 73,000 a second are about all that one of these drives does.

**A handoff has no single large step.** These are the medians and the longest of 70 handoffs of `life-thin`, and of 48 of `life-host`, in ms.

| step | `life-thin` | `life-host` |
| --- | --- | --- |
| the source drains its gate, and sends the cutover | 0.8, 7.3 | 1.0, 4.2 |
| the destination applies what was on its way | 0.3, 3.2 | 1.2, 5.9 |
| it syncs | 1.0, 7.8 | 1.3, 4.4 |
| it takes over the change records, and ends the stream | 1.2, 3.4 | 1.6, 2.6 |
| the registry commits | 2.2, 4.7 | 2.3, 4.1 |
| its answer arrives | 1.0, 3.9 | 0.8, 3.2 |
| the destination stores its epoch, and opens its gate | 2.9, 13.9 | 2.5, 8.0 |

Each step is a wake-up or a sync beside another disk's copy at the link's rate. The same steps up to the answer take 3.5 ms in `life-random`, which has no other disk. Holding the other copies back during a handoff should reach 5 ms, at the price of an idle link, and was not built.
These runs had the registry in memory. On the machine's own disk its commit took 3.3 ms, and up to a second while that disk was busy.

## The rules were too wide

The chosen rule had been tried on the fast drive for writes only, and was landed for reads too. That was a mistake. With it `life-thin` took 1.40 and 1.49, `life-host` 1.27 and 1.32, `life-random` 1.73 and 2.87, and `host:21` 1.39 and 1.80. Five sending lanes of `life-thin` waited for their turn on average.
dfe1e869 gave reads their earlier limit again, and makes the long claim only below 250 MB/s, in place of 600. The two were not timed apart. `host:21` was among the runs that led to this, but no setting was tried on it.

| the first three in turns | 93bec039 | with dfe1e869 |
| --- | --- | --- |
| `life-thin`, over the wire limit | 1.54, 1.63 | 1.24, 1.25 |
| `life-host` | 1.26, 1.41 | 1.26, 1.34 |
| `life-random` | 1.82, 2.13 | 1.40, 2.03 |
| the worst guest on the drive with slow flushes | 0.48, 0.61, 0.79 | 0.15, 0.24, 0.31 |
| that evacuation's seconds | 18.6 to 22.7 | 14.6 to 16.0 |

**So the starvation is eased and not ended.** The narrow rules were chosen because a sound drive is the usual case. A limit on reads that holds only while a stream's drive counts as serial should give both, and there was no time to measure one. The agent's shorter wait of 0.1 s was not kept either.
`life-host` is no faster than in the single runs before these changes, at 1.19 and 1.20, and may be slower. Three of its receiving lanes now wait for their turn.
