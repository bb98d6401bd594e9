# Lanes that read and write by themselves

Date: 2027-01-08. Status: in force. It replaces rules 2 to 4 of [lanes](lanes.md), and their fixed number.

## The problem

A copied block passed through three threads at the source and four at the destination, on at most four lanes. A link of 100 Gb/s gained little over one of 25, a guest that
committed held its copy to 1.26 times the wire limit, and a host's second and third drive started 0.3 s apart.

## The options for keeping the order

| option | why not, or why |
| --- | --- |
| Keep the format: a frame's spans go on the stream's own connection once it has been read. | Old agents would keep their lanes. But both streams' threads must wake for every frame, and a lane cannot write until all earlier reads have ended. |
| The sender never has two overlapping frames in flight, and each lane acknowledges for itself. | Every checkpoint and position becomes a barrier across connections, and the planner needs acknowledgements out of order. |
| **A placeholder goes on the stream's own connection when the frame is planned, and lists its ranges.** | Chosen, and the only one built. The planner and its acknowledgements are unchanged. A frame that may not overtake is simply handed over, as before. |

The price is that a stream with an agent of version 9 has no lanes. The rule is in `receiver/order.rs`, and the simulation runs it with frames that arrive in any order. With the check for
overlaps taken out (the mutant `lane-overtakes-older-write`), it reports three different broken promises within seconds.

Three consequences were found by reading. A placeholder is sent before its read, so a hung source drive would look like a silent peer, and that silence is now excused. A receiver that waits for a dead lane must not
say that it is busy, or nobody would ever give up. And a lane that closes must not end the stream at once, or it would hide the peer's reason.

## The result

These compare b69e87e7 with b2fe936b in turn, on 32 virtual cores of Zen 3, with TLS and vhost-user guests, at a quarter of life size. Both have the earlier logs of guests' writes. Every byte was right in the rounds that ended.
The hypervisor withheld much time at first: one round of the first five rows did not end in its two minutes and printed nothing, and the next lost 2 to 26 CPU seconds in each evacuation. Only the last figure of each cell is from a quiet machine.

| time over the limit of the link or the drives | before | after | a plain TCP copy | QEMU, `usual` | CPU s/GiB in the quiet round: before; after; plain |
| --- | --- | --- | --- | --- | --- |
| `life-idle` | 1.20, 1.11 | 1.08, 1.08 | | | 2.7; 1.9 |
| `life-commits` | 1.96, 1.32 | 1.51, 1.08 | | | 2.9; 2.4 |
| `life-sequential` | 1.30, 1.12 | 1.13, 1.10 | | | 2.9; 2.0 |
| `life-random` | 1.86, 1.37 | 2.18, 1.33 | | | 3.6; 3.2 |
| `life-host` | 2.34, 1.51 | 2.12, 1.32 | | | 4.3; 3.7 |
| `life-idle` at half size | | 1.075, 1.054, 1.059 | | | |
| `life-idle` at 100 Gb/s | 1.77, 1.85, 1.96 | 1.33, 1.28, 1.48 | 1.24, 1.38, 1.31 | 5.4, 5.7, 5.5 | 2.6; 2.0; 1.2 |
| `three-drives` | 2.96, 2.85, 2.94 | 1.94, 1.67, 1.91 | 1.56, 2.07, 1.69 | 2.8, 2.7, 2.8 | 2.7; 2.7; 1.9 |

A faster copy costs guests something. In the quiet round the worst guest of `life-host` kept 0.92 in its worst 2 s, against 0.98. The worst of `life-readers` kept 0.27 to 0.29, against 0.36 in one earlier run of the old code.

## What each change gave

These are single runs on a quiet machine of the same kind. CPU time at 25 Gb/s varied between 1.9 and 2.4 s/GiB by itself, so small differences mean nothing.

| change | result |
| --- | --- |
| **The new lanes alone** | **Almost nothing.** `life-idle` took 1.08 against 1.10, for 2.8 against 2.7 CPU s/GiB. A lane that sleeps for each request wakes as often as the threads that it replaces. |
| Lanes that share the old queue of the drive | Worse: 2.04 against 1.31 beside readers, and 2.37 against 1.86 at 100 Gb/s. A turn includes two wake-ups, so the drive stood idle. With a limit that never bound they took 1.13 and 1.67. Lanes now wait only beside guests, once for a frame, at half its cost. |
| Frames of 1 MiB on a drive without guests | 2.8 against 3.0 CPU s/GiB at 100 Gb/s, and 3.4 against 3.7 on three drives. |
| ring's AES-GCM where there is no AVX-512 | In profiles, sealing and opening fell from about 0.7 to 0.35 s/GiB. aws-lc has no vector AES for such processors. |
| No CRC of a lane's payload under TLS | It took about 0.09 s/GiB at the sender, and the receiver does the same work. |
| Loading each block's first word before looking for zeroes | That search was a quarter of the sending lanes' time on Zen 5, in cache misses one after another. It is no longer among the top symbols on Zen 3. It was not timed alone. |
| Growing the table of descriptors at the start | A committing guest's longest stall fell from 28 to 11 ms. Lanes take the agent past a power of two, and the kernel then makes every thread that opens anything wait. |
| Starting on an idle drive 40 ms after the first stream has opened | In the rule's own test, three drives have a move after 70 ms, against 650. It was not timed alone. |
| Leaving 5% of the link free while the sockets show a queue | Not timed alone. Runs that sent 1 to 2% more than their data also spent a quarter of the lanes' time on spin locks, probably the cap's. Afterwards `life-idle` used 1.9 to 2.1 s/GiB in three quiet runs. |
| Sampling the sockets every 5 ms, and ignoring queues of under 2 ms | Without `--uplink`, `life-idle` took 1.089 against 1.090 with it. The old code was not slower without it at 25 Gb/s either, and 100 Gb/s was not tried. |

## What did not help

| idea | result |
| --- | --- |
| Frames of 256 KiB beside guests | Readers kept 0.28 against 0.31, and every workload took longer. |
| Lanes at `SCHED_IDLE` | Readers kept 0.30, and the copy took 1.30 against 1.15. |
| Non-temporal stores for the decrypted payload | 1.8 against 1.9 s/GiB, and no faster. That does not pay for unsafe code. |
| A window of 128 MiB; bursts of 6 ms; a TLS buffer of 64 KiB | Each was within the noise. Together with more lanes, the first two cost `life-random`'s guest a tenth. |
| rustls's unbuffered API | It was read, and not built. In 0.23 it still allocates and copies each record, and copies once more when sending. |

One profile was wasted by building the crate `tidewater` without optimisation. Async code is compiled there, with the checksums that it inlines.

## Where the rest goes

- **Headers cost 3.8%, and an order about 65 ms** from the command's start to its end. At half size those two alone make 1.05.
- **Writes that are sent twice** add 2% for `life-sequential` and `life-host`, and 6% for `life-random`. The limit counts none of them.
- **A drive in memory is one kernel thread.** At 25 Gb/s it is about 60% busy with the destination's writes alone, and one was 72% busy under `life-random` and waited for a processor for most of the rest. That probably explains
  the remaining 0.2 of `life-random` and `life-host`, but their tails and final syncs were not timed apart.
- **A reader at depth 1 cannot keep 0.8 on these drives at this rate.** Plain fio keeps 0.18 to 0.40 beside a plain copy. Each wake-up took 25 to 50 µs during a copy, and a read needs three.
- **Three drives use up the processors.** Both hosts together would need over 30 for 100 Gb/s. The lanes' time is now mostly copying: twice in the kernel, four times in and around rustls, and the cipher.

`small` moves 36 disks of 1 to 3 MiB at 100 Mb/s. It took 1.07 times the wire limit before and after, on an overloaded machine, so nothing was changed for it.
