# Scattered disks, and a link that was a third empty

Date: 2027-01-10. Status: in force. It follows [thin-disks](thin-disks.md), and narrows what [device](device.md) says about precedence.

## The problem

Generated hosts that nothing had been tuned on took 2.0 and 2.95 times their wire limit. [The breakdown](where-an-evacuation-goes.md) of `host:5` showed a tail of over half of the time.
Its last disk had 293 MiB in 18,752 pieces, began last, and moved at 57 MB/s on an idle link. Meanwhile the destination's lanes kept three cores busy.

## The causes, and what each change gains

| cause | change | gain by itself |
| --- | --- | --- |
| `SEEK_DATA` steps over every extent that has been allocated ahead of its write, and holds the descriptor's lock. The destination asked it three times for each piece, with up to 3,000 pieces allocated ahead. That was 59% of its lanes' time. | `File::seek_data_in` asks ext4's map about one range. | That disk went from 57 and 68 MB/s to 236, on the busy machine and while it shared the link. |
| One file takes about 20,000 pieces a second however idle its drive is, because each allocation waits for all of the file's writes. The planner knew only sizes, and put idle disks last. | Agents sample the number of pieces. Disks whose pieces need longer than their bytes go first, four at a time, beside the usual two. | The tail of 5 s is gone. With the first change, `host:5` went from 3.5 and 3.9 to 1.9 on the busy machine, and took 1.57 on the quiet one. |
| Beside guests a stream had four frames on the drive. | The limit applies only while a frame's turn takes 2 ms or more. | In the table below, as "16 frames". |
| A stream with a full window kept later ones off its drive. But its own file's lock held it back: a guest that fills holes makes the copy's reads wait at each allocation. | Only a stream under 600 MB/s does so. | In the table below, as "no precedence". |

The lanes of one drive also got 32 threads in place of 16, because six streams would otherwise block each other's. That was not timed apart.

These are single runs on the quiet machine, with the first two changes. The commit "Try settings of the copy path, by the program's name" has the switches. Each cell is the time over the wire limit, and the worst guest's share.

| workload | unchanged | 16 frames | no precedence | both, 12 lanes, and twice the lead |
| --- | --- | --- | --- | --- |
| `host:5` | 1.57, 0.98 | 1.42, 0.99 | 1.30, 0.99 | 1.48, 0.90 |
| `life-thin` | 1.50, 0.99 | 1.35, 0.97 | 1.34, 0.99 | 1.31, 0.97 |
| `life-host` | 1.31, 0.96 | 1.26, 0.97 | 1.20, 0.84 | 1.21, 0.84, with frames of 1 MiB and a stall of 110 ms |
| `life-random` | 1.83, 0.96 | 1.49, 0.99 | | 1.68, 0.95, with 16 frames of 1 MiB on 16 lanes |
| `life-commits` | 1.10, 0.39 | 1.10, 0.47 | | |

With two frames, `life-commits` took 1.30 and its guest kept 0.49. With frames of 256 KiB it took 1.38, for 0.50. So a short queue buys a guest next to nothing on these drives.
The limit stays for slow turns, because the drive with slow flushes serves one request at a time, and there a guest waits behind the whole queue. One idle disk at 100 Gb/s was slower on 16 lanes, at 3.3 against 2.9.

## Options that lost

| option | why not |
| --- | --- |
| Send no holes to an empty destination | A resumed stream must punch them, so the protocol would need a second kind of first pass. |
| Take unwritten extents for holes without `SEEK_DATA` | A buffered write to one is still in the page cache, and an imported file may have those. |
| Count extents exactly with `FIEMAP` | It costs time in proportion to the image, and counts extents that adjoin in the file. |
| Let the agent reorder its admitted moves | With disks of real sizes only two are admitted, so it would never see the scattered one in time. |

## Wrong guesses

The earlier entry blamed the file system's rate for small extents. That is 20,000 a second, and we were getting 3,500. Its own fix, to allocate the extents of all announced frames together, had made the search quadratic.

Precedence was built on the belief that a full window means a full drive. On a drive that works on many requests at once, it mostly means one busy file.

## The cost

Two moves now write to a destination at once, and its own guests feel that. The worst of them in `life-host` kept 0.87 of its rate in its worst 2 s, and 0.65 in a disturbed run, where it had kept 1.0.
The table above points to precedence, and not to the deeper queue. A destination that asked for one stream while its guests wait could have both gains. That has not been tried.

[The final runs](where-an-evacuation-goes.md#after) have the rest.
