# Where a commit's time goes

Date: 2027-01-08. Status: in force.

## The problem

[The one log](one-log.md) and [parallel flushes](parallel-flush.md) had left one sync in series, and yet a commit with a sync standby took three to five times as long as on the bare drive.

## The method

Probes in d2ef528d write each step's time to a file that both agents map. That commit also has a switch for most of the changes below, chosen by the executable's name.
The runs are of `tidewater-bench serving --tls --guests vhost --seconds 1`, with disks of up to 1 GiB, on an idle virtual machine with 32 cores of Zen 3.
**Runs of one build differ by up to 20%,** because it matters which threads the kernel puts on one processor. So a gain below 10% is at best a hint.

## The limit

Each host has a drive of its own, so two flushes can overlap. But these drives are loop devices, which are made of kernel threads, and those share the machine's processors.
Waking a thread on an idle processor takes 25 to 30 µs, and costs the waker 10 to 25 µs. A small C program measured the drive alone, on Zen 5:

| median µs | sleeping | polling |
| --- | --- | --- |
| a write | 78 | 28 |
| a write, and then a sync through io_uring | 203 | 166 |
| a write, and then `fdatasync`, which is what fio does | 172 | 119 |
| a durable write of 4 KiB; of 16 KiB | 182; 156 | 121; 144 |

The agent cannot call `fdatasync`, because [a flush's result must outlive a kill](bugs/volume-6-kill-during-failing-sync.md). A guest also sleeps twice in each commit, as fio does, but on top of the agent's waits.

## The timeline

These are µs since the write was taken, as medians of the commits of middling length. Bare fio took 115 to 150 µs.

| step | no replica | async standby | sync standby: the owner | its standby |
| --- | --- | --- | --- | --- |
| the write is in the image, or staged | 61 | 6 | 7 | |
| it has been sent, with the request for a sync | | | 33 | |
| it has been read, and is in the standby's buffer | | | | 61 |
| the sync or the durable write has been submitted | 70 | 41 | 70 | 75 |
| the write's acknowledgement has been sent; read | | | 98 | 92 |
| the guest has been interrupted | 87 | 56 | 119 | |
| the guest's flush is taken | 118 | 94 | 166 | |
| the drive has finished | 110 | 130 | 215 | 218 |
| the owner's position has been sent; read | | | 261 | 277 |
| its acknowledgement has been sent; read | | | 305 | 297 |
| the guest has been interrupted | 136 | 160 | 326 | |
| the next write is taken | **162** | **186** | **358** | |

So a commit with a sync standby has one sync in series, no change of thread, and two round trips. The first is hidden by the sync. The second follows it, because a standby must hear that the owner has logged a flush,
or a rollback of the owner could go unnoticed.

Of its 358 µs, the drive takes 145, the three sends and the submission that are in series take 85, and waking the guest takes 49. That is 279 µs, or **0.4 to 0.5 of the bare drive's rate at best.** The rest of the agents' work takes 79.
A durable write takes 145 µs while both drives work and 89 while one does, and the two end within 11 µs of each other. So their kernel threads probably take turns on a processor.

With a flush of 1 ms and no replica, a commit takes 1,435 µs and QEMU's 1,372. The write takes 123, starting the sync on the kernel's worker 51, the sync 1,197, and the answer 64.

## What each change gains

These are requests a second. Where a cell has several, they are from separate pairs of runs.

| change | pattern | without it | with it | kept |
| --- | --- | --- | --- | --- |
| [The standby's buffer](standby-buffer.md) | writes at depth 1, sync | 2,877 | 4,952 | yes |
| The standby submits its write before it sends the acknowledgement | commits, sync | 2,070; 2,305; 2,017 | 2,167; 2,579; 2,087 | yes |
| The owner sends before it submits its own write | commits, sync | 2,059 | 2,017 | yes, for longer paths, where the standby's sync is the later one |
| A polling thread yields | commits, async | 4,338 | 5,188 | yes |
| The same | commits with a flush of 1 ms, in different sittings | 621 | 680 | |
| The same | commits, sync | 1,944 | 2,017 | |
| The same, at every look | commits, no replica | 5,935; 4,930; 5,645 | 5,152; 4,654; 4,809 | only every 10 µs |
| A disk with no log also starts its flush early | commits, no replica | 5,682; 5,914; 4,842; 4,518 | 5,192; 5,152; 4,654; 4,809 | yes, for the next row; it gains nothing here |
| The same, on Zen 5 at a load of over 140, where no processor sleeps | commits, no replica | 1,463; 2,031; 1,837 | 3,456; 2,165; 2,483 | |
| The agents get separate processors, in the benchmark | commits, sync | 2,441; 1,972 | 2,305; 2,017 | yes |
| Polling for 600 µs with no sync standby too | commits, async | 4,530 | 4,338 | no |
| Polling without the trials that may end it | commits, sync | 2,167; 2,017 | 2,508; 1,927 | no |
| No polling at all | commits, async | 4,338 | 3,621 | no |
| The standby's own thread logs large writes | 1 MiB, sync | 777; 914 | 849; 984 | yes |
| Such a write is cut into 256 KiB for eight lanes | 1 MiB, sync | 984; 951 | 1,119; 1,225 | yes |
| The standby folds at depth 16, or 1 MiB at a time | 1 MiB, sync | 777; 984; 1,119 | 753; 951; 1,225 | no |
| The same | depth 32, sync | 45,422; 48,258; 52,871 | 45,491; 53,927; 53,423 | no |
| The copy to `/dev/shm` bypasses the processor's cache | 1 MiB, sync | 767; 969 | 777; 984 | no |

**Polling can delay what it waits for.** This kernel often wakes a thread on the processor of the one that polls for it. With a slow flush, a guest's write took 303 µs if polls lasted 150 µs, and 587 µs if they
lasted 600. So a polling thread now yields. On a starved machine a yield gives away a whole time slice, so a thread that loses its processor for 0.5 ms does not poll for fifty times as long.
At a load of 140 to 310, commits with no replica went from 1,463, 2,031 and 1,837 to 9,067, 2,361 and 2,561. With a sync standby they went from 461, 408 and 180 to 282, 404 and 414, and never polling gave 525, 617 and 467.
On that machine three in four of a standby's frames were read on its owner's processor, which is why the benchmark now separates them.

## The result

The benchmark of ccfa821a ran 8d2f23ed and ccfa821a alternately, three times each, in release builds whose controller was not optimized. Both had separate processors for their hosts. Commits with fast flushes and PostgreSQL ran for 2 s, and the rest for 1 s.
The hypervisor withheld 17, 4 and 0 CPU seconds from the old build's runs, and 17, 1 and 0 from the new one's. No check of the data failed.

| pattern | column | 8d2f23ed | ccfa821a |
| --- | --- | --- | --- |
| commits | bare | 5,932; 6,095; 7,919 | 5,624; 5,787; 8,260 |
| | no replica | 4,162; 3,820; 6,801 | 3,268; 4,256; 6,295 |
| | async | 2,639; 3,175; 4,681 | 3,277; 3,666; 5,012 |
| | sync | 1,617; 1,893; 2,363 | 1,715; 1,927; 2,436 |
| commits, flush of 1 ms | bare | 501; 501; 550 | 490; 512; 550 |
| | QEMU | 668; 632; 710 | 655; 701; 729 |
| | no replica | 514; 568; 622 | 624; 646; 678 |
| | sync | 391; 390; 474 | 424; 477; 500 |
| writes at depth 1 | bare | 12,862; 13,152; 16,993 | 13,088; 13,610; 16,798 |
| | sync | 2,893; 2,732; 4,328 | 5,121; 4,790; 6,886 |
| writes at depth 32 | bare | 74,722; 131,825; 138,393 | 109,463; 92,401; 139,372 |
| | sync | 30,241; 29,341; 42,788 | 37,781; 41,131; 53,733 |
| 1 MiB | sync | 729; 796; 1,048 | 790; 1,029; 1,142 |
| PostgreSQL, 1 client | no replica | | 769; 1,049; 966 |
| | sync | | 444; 729; 621 |
| PostgreSQL, 8 clients | no replica | | 1,357; 2,438; 1,991 |
| | sync | | 1,056; 1,628; 1,477 |

| with no replica | bare | 14f354d1 | ccfa821a |
| --- | --- | --- | --- |
| reads at depth 1 | 12,649; 17,330; 17,499 | 9,311; 17,986; 15,564 | 8,383; 16,675; 14,368 |
| writes at depth 1 | 15,052; 20,472; 18,933 | 8,676; 14,156; 15,945 | 8,926; 13,281; 13,555 |
| reads on four queues, in thousands | 233; 330; 352 | 80; 108; 102 | 168; 263; 236 |
| writes on four queues, in thousands | 217; 296; 287 | 71; 87; 102 | 167; 212; 218 |

**On a fast drive, commits gained nothing with no replica, and at most 6% with a sync standby.** Two small changes were not measured by themselves: yielding only every 10 µs, and lengthening a standby's log in larger steps.

## What is left of the other gaps

- **Reads at depth 1** are 7 to 10% slower than in 14f354d1, which is about 5 µs. The cause was not found. A trace shows three system calls for each read besides the polling, and the two builds' loops differ only in bookkeeping.
- **Four queues and PostgreSQL** were not profiled. PostgreSQL uses NBD, whose server polls through its runtime, and does not drive its ring or its standby's connection itself.
- **Depth 32.** Sixteen writes take 190 µs while nothing interferes, which would be 0.65 of the bare drive. They average 300 µs. The standby waits for its log for 14% of the time, behind its own folding, and the owner's thread spends a quarter of its time sending.
- **1 MiB.** The guest's thread needs 150 µs to copy a write and 240 to stage it, which alone limits it to 0.86 of the link. A lane takes 620 µs for one MiB. The standby's one thread is the limit, with 300 µs for checksums and parity, and 215
  to 240 for the log. Its drive also writes everything twice. Filling the link needs several threads for one queue at both ends, and lanes that write their own records.

## What was not deleted

- **The file `early`** lists a tail's blocks once the log has gone, which happens between any two streams. Formats 3 and 4 have it too.
- **The empty batch after bulk** is what makes a rollback to before that flush visible, because a bare record proves no data.
- **`Blocks`** can be cut for lanes, compressed and joined with others, which the owner's record cannot. Sending the record's checksums would not spare the standby its pass over the data, which the parity needs too.

The probes and switches of these experiments are in the seven commits that end at fda7aa53.
