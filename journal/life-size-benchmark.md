# A benchmark that can see life size

Date: 2027-01-05. Status: in force.

## The problem

The first benchmarks ran on disks that fit in the page cache, on one shared drive, at a tenth of the real link, with guests on NBD. They
showed none of what a deployment pays. [lab/README.md](../lab/README.md#life-size) describes what replaced them, and this entry says why.
Its figures are single runs at an eighth of full size or less, on a machine that was busy with builds.

## The guest

| option | `life-random` asks for 300 MB/s, and got | |
| --- | --- | --- |
| fio on NBD over TCP, with TLS | 114 MB/s | the guest is the limit, and flatters the server |
| fio on the agent's Unix socket | 258 MB/s | kept for builds that cannot serve libblkio |
| fio's libblkio engine | | Debian 12's fio lacks it |
| **a thread of our own on the `blkio` crate** | 288 MB/s | it also has times finer than fio's millisecond |

The thread reads the same job options as fio and refuses those that it does not know. It writes fio's block header, so one checker serves
both. As in fio, a paced guest catches up after a stall, which is why stalls are reported apart from shares.

## The drive

Each host has a loop device over huge pages, because the machine's own disk is shared and varies severalfold. Such a drive has one worker and
its flushes are nearly free, so the benchmark also reports the device's own counts of flushes and bytes. The loop device's worker is a kernel
thread, and is not in `cpu_s_per_gib`.

The bare drive's time comes from 2 s of plain fio on a small file, since these drives are equally fast everywhere and a whole copy would
add a third to each run. It overwrites its file and sends no write twice, so it is a lower bound: 0.34 times the wire limit on `life-random`.

## Power cuts and direct writes

A loop device keeps every direct write that has reached it, so a missing sync after one could not be seen. dm-log-writes would show it, but some
kernels lack device-mapper. The rig's FUSE device now remembers what each block held at the last flush, and a power cut puts all or some of those blocks back.
It does not tear a 4 KiB block, nor leave a block at a version between the last flushed one and the newest. Those are left to the simulation.

## Wrong guesses

- Plain fio committed 12,900 times a second with libaio and 4,500 with `psync`, and the engine was blamed. But `psync` later gave 5,000 and then
  18,000 within a minute on a busy machine. A request took either about 15 µs or about 80, probably according to whether the loop device's worker had
  to be woken on an idle CPU. So shares of the bare drive at depth 1 mean little unless the machine is quiet.
- A guest's baseline is not always at or below its rate. One that was still catching up showed 359 MB/s of 300, which lowered its share. The
  baseline is now capped at the rate.
- Filling the drives with `write` from many threads spent most of its time at the inode's lock: 154 s of system time for a scaled run, against 47 s with page faults.
- Making the existing partial power cut lose direct writes does not work. It commits the file system's journal, and that flushes the device.
  Even a shutdown that is told to flush nothing flushes it on ext4, so the device has to lose power before the file system does.
