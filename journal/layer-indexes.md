# An index belongs to its layer

## The problem

A reader of an earlier instant must know which layer has each old block. Each reader built its own table of that, with a place for every block of the disk.
Testers [showed what that costs](bugs/readers-build-indexes-that-nothing-limits.md): 16 reads took 1.2 GB of a drive for 160 MB of scattered changes, and 32 reads took 1.7 GB of memory for 4 GiB of zeroes.

## The options

Only the last was built.

- **Share one view among a snapshot's readers.** Each reader of a standby has an instant of its own, and 256 snapshots would index the same layers 256 times.
- **A bitmap for each layer, to skip it quickly.** Scattered writes make that 64 MiB for each layer of a disk of 2 TiB.
- **Sorted places in memory only.** That is 400 MiB for 100 GiB of old blocks. Past a budget, each read would scan 100,000 heads.
- **Sorted lists for each layer, in memory or in a file.** A list has 16 bytes for each entry, and zeroes stay ranges. New entries make a new list, and lists of like length are merged, so a lookup reads a page or two from each of a few.

## The budget

All the lists of an agent take at most 32 MiB of memory. One above 128 KiB goes into a nameless file if its drive has plenty of room, which takes a 256th of its layer's data, and twice that during a merge.
The file gives way before any view does, and then needs 40 bytes of memory for each MiB of old blocks. With neither memory nor room a read scans the heads, which is slow but right. So does one that finds a list damaged.

A revert used to ask a bitmap for all the changes in the next GiB, at each step of 4 MiB. Lists would make that quadratic, so it now looks at doubling windows until it has enough.

## Measurements

These are single runs of an unoptimised build on a busy machine.

| case | result |
| --- | --- |
| 16 readers of a standby, after 160 MB of scattered writes | 9 MiB of the drive, where they had filled it |
| 32 readers of a snapshot, after 4 GiB of zeroes | 10 MiB of memory, where they had taken 1.6 GB |
| 64 readers among 256 snapshots of 2 TiB, with 200 scattered blocks after each | 13 MiB of memory and 3 MiB of the drive |
| a read of 4 KiB there, through 4 layers and through 256 | 0.3 ms and 1.7 ms |

Those 256 layers had their lists in memory. So many layers with lists in files have not been measured, nor has a read that scans the heads.
