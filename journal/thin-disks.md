# A thin disk's move takes the time of its data

Date: 2027-01-10. Status: in force. It narrows what [new-blocks](new-blocks.md) says about the map of holes.

## The problem

A host of thin disks took 2.8 times as long to empty as its data needs on the wire. Its destination synced 9,500 times, mostly to mark holes and to open regions of checksums. That work followed the disks' size, not their data.

## What replaces the map of holes

After a failed flush, a block that is new since the last sync may show a deleted disk's bytes. The map finds those blocks by marking every hole ahead.

| option | verdict |
| --- | --- |
| No map while a destination is filled | Fastest. But `disk recover` can start an unfinished destination, and would then serve the foreign bytes. |
| Take the checksums as the witness | Their regions are open during the copy, so they vouch for nothing there. |
| Erase everything beyond a frontier | Mirrored writes land on both sides of it. |
| Let an absent sector of the map mean "all holes" | Damage to the map would then erase flushed data. |
| **Log the filled blocks at each checkpoint, and erase the rest after a crash** | Chosen, in `volume/replica/fill_log.rs`. The stream sends the rest again in any case. |

The log lasts for one opening. A move that resumes after its destination has restarted uses the map, at the old speed.

## A wrong guess

The log cut the syncs to a quarter, and hardly changed the time. The profile showed two other causes:

- On ext4, `fallocate` waits for all of the file's writes that are in flight. One call for each extent made the lanes write in turn. Now the extents of all announced frames are allocated together.
- A lane's turn on the drive includes its waking and its checksums. So a guest of depth 1 held a copy to half of the link. Four frames may now be on the drive for each of the guest's requests, in place of two.

A file system also takes small extents at a limited rate for each file. So a move of small pieces no longer makes the others wait (`mirror/sender/planner/scatter.rs`).

## Measurements

`tidewater-bench evacuate WORKLOAD --tls --guests vhost --scale 0.25 --no-machine-limit --lane-workers --guest-cores 4`, on a quiet machine of 32 cores. Each figure is one run's time over the wire limit.
The first column is the same day's code with the log, but with two frames and without joint allocation across frames.

| workload | before | now | guests' share | QEMU |
| --- | --- | --- | --- | --- |
| `life-thin` | 3.42 | 1.43 and 1.47 | 0.93 to 0.97 | 3.02 |
| `life-host` | 1.95 | 1.25 | 0.92 | |
| `life-commits` | 1.45 | 1.10 | 0.54 | |
| `life-random` | 1.93 | 2.22 | | |
| `host:1`, `host:3` | 2.08, 2.53, both with four frames | 1.84, 1.74 | | |
| `host:4`, which no change was tried on | | 1.14 | | |

The thin disks' destination now syncs about 1,200 times. `lab/simulation/tests/thin_moves.rs` counts those syncs, and has the crashes.

| also tried | `life-thin` | `life-host` | verdict |
| --- | --- | --- | --- |
| No allocation ahead for extents of 256 KiB or more | 1.61 | | Slower. |
| All moves at once | 1.39 | 1.19 | Stalls reach 102 and 50 ms, and `host:1` takes 2.17. |
| Eight frames | 1.37 | 1.32 | No clear gain for the guests' loss. |
| Copy without waiting for staged writes | 1.43 | 1.27 | It helps only `life-random`, to 1.74. |

[The final runs](earlier-performance.md#up-to-229de482) were worse for two more generated hosts, at 2.95 and 2.00. On the same rig, `life-host` was no faster than under 7fea7fea.

## What remains

- The aim of 1.1 is met only for `life-commits`, and for `life-readers`, whose guests keep 0.39. The guests should keep 0.8.
- While only disks of small extents are left, the link is 20 to 55% full. Starting those first should help.
- In `life-random`, the source's tracker thread is 90% busy.
- A handoff pauses for 5 to 10 ms at the median, and once took 87 ms. The aim is 5 ms.
- These were measured only before the last changes. With `--flush-us 1000`, `life-thin` had sent 72% after 15 s. At 100 Gb/s, one drive took 3.3 times the wire limit, about as long as a plain copy, and three drives took 2.6 times.
- Clearing the map in slices was not timed.
