# Where the time goes on a disk with snapshots

Date: 2027-01-10. Status: in force.

All figures are of release builds without LTO, on 6 or 12 cores of their own in a busy machine. Each drive is ext4 on a loop device in memory, whose worker shares its cores with other work. No real drive was timed.

| target | measured | met |
| --- | --- | --- |
| A snapshot pauses a guest for under 10 ms | On a disk of 2 TiB with 150,000 scattered blocks, the longest write during each of 200 snapshots took 0.6 ms in the median, and 2.9 ms at worst. The guest wrote one block at a time. | yes |
| Reads cost the same with 200 snapshots | The median was 96 to 113 µs with none, and 104 to 110 µs with 200. | yes |
| A commit waits for one flush | 2,048 commits took 2,060 flushes without a snapshot, and about 2,260 with one. The others are the layer's, for which none waits. | yes |
| A guest that writes 300 MB/s at random keeps 0.8 | 0.54 to 0.63 | no |
| A move takes at most 1.15 times the wire limit | 1.03 at 5 Gbit/s, 1.14 to 1.54 at 10 Gbit/s, and 1.56 for a host at 25 Gbit/s | only on slower links |

## First overwrites

fio overwrote 768 MiB of a full disk of 2 GiB at random, in blocks of 4 KiB at depth 64, over NBD. Without a snapshot that connection is the limit, at about 300 MB/s.
fio on a plain file of the same drive made 90,000 reads and 90,000 writes a second together, so the drive would allow the full rate.

A trace of the drive's requests showed one cycle for each batch of 4 MiB. The image's writes took 10 to 12 ms, the reads of the next batch's old blocks 10, their appends 2, and the layer's sync 2. No two of these overlapped.
The median write took 0.9 ms with or without a snapshot. The slowest 1% took 15 to 27 ms, because they found the buffer full while old blocks were read.

Each run is the rate just after a snapshot, over the rate just before it.

| build | runs | verdict |
| --- | --- | --- |
| nothing overlaps | 0.45, 0.45, 0.49, 0.49, 0.51, 0.52 | |
| The next logged batches are saved while the image takes the last | 0.47, 0.57 | No gain. The trace showed that the next batch is logged only once the last has been applied, so there never was one. |
| The staged writes are saved instead | 0.51, 0.57 | Reads and writes overlapped, but one saver takes 10 ms for 2 MiB, which is 50,000 blocks a second. |
| **Two saves at once, each reading before it takes the chain's lock** | 0.54, 0.55, 0.59, 0.63 | Chosen. It takes 1,220 flushes in place of 750, and about 8% more CPU time. |

What stands in the way is reasoned from the last trace, which was of the third build. A batch is sealed only as it is applied, so its last writes are always saved while the image is idle, and every cycle first waits for the saves that are under way.
The layer grows with each append, so each of its syncs commits the file system's journal. Saving should be a stage of the pipeline, with applying one batch behind it, and the layer should be allocated ahead.
Neither has been tried. A guest that cannot spare the time can have its snapshots [taken on the standby](snapshot-schedules.md), and its owner then saves nothing.

## A move

The disk had 2 GiB of data, and three snapshots with 1.9 GiB of old blocks, of which two fifths were scattered. The guest was idle, and the agents paced themselves to `--uplink` on loopback. The limit is all those bytes at that rate, and 0.1% more were sent.

| link | limit | image done | half of the layers | 90% | all | move done |
| --- | --- | --- | --- | --- | --- | --- |
| 5 Gbit/s | 6.67 s | | | | | 6.84 s |
| 10 Gbit/s | 3.33 s | 1.80 s | 3.25 s | 4.32 s | 4.55 s | 4.60 s |
| 25 Gbit/s | 1.33 s | 1.44 s | 2.59 s | 3.93 s | 4.17 s | 4.21 s |

That was the first build. The layers began 30 ms after the image ended, and then went at about 740 MB/s whatever the link. They have one connection, and the replica appends one batch of 4 MiB at a time.
The image has lanes, and reached 1.5 GB/s on the same drives.

## An evacuation

Both ends turned out to run on the one thread that makes their agent's decisions. So the layers of all a host's disks shared one core for TLS and checksums, and held those decisions up.

    tidewater-bench evacuate lab/workloads/snapshots-host.json --tls --guests vhost --lane-workers --only tidewater --no-machine-limit

That has four idle disks of 512 MiB with two full snapshots each, at 25 Gbit/s. `snapshots-one.json` has one of 1.5 GiB, at 10 Gbit/s. The builds had thin LTO. The benchmark checks the images' bytes, and only that the snapshots have arrived.
Each figure is one run's time over the wire limit, and only those in one column were timed in turn. Compilers took the same twelve cores at times, and in the columns marked *busy* the agents waited for a core about as long as they computed.

| build | host | host | host, busy | one disk | one disk | one disk, busy |
| --- | --- | --- | --- | --- | --- | --- |
| on the thread of decisions | 2.18 | 2.12 | | 1.28 | 1.10 | 2.2 |
| a thread for each end of a transfer, and two steps queued at each | | 1.77 | 2.48 | | | 1.54 |
| **and a sync for 128 MiB in place of 16** | | 1.56 | 2.42 | | 1.14 | |
| and steps of 16 MiB in place of 4 | | | 2.37 | | | |

So a host gains about a sixth from the threads and an eighth from the rarer syncs. One disk gains nothing that these runs can show. Larger steps doubled the agent's memory for no clear gain, and were dropped.

The target is missed by about a third at 25 Gbit/s, and is only just met in the better runs at 10. A sending thread computes for about 0.85 s for each GB, so one connection carries 1.1 to 1.2 GB/s.
The planner admits about two moves at a time, as if each had lanes. The link was about 85% busy while two or three disks sent, and a third busy in the last 0.6 s, when one sent its layers alone.
Layers need lanes as the image has, which was not built. Admitting all the disks at once might shorten that tail, and was not tried.
