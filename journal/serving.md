# Serving a guest from one core

Date: 2027-01-05. Status: in force.

## The problem

With direct I/O, every request waits for the drive, so a guest with one request at a time pays for three wake-ups: the server's when the
request comes, the server's again when the drive has finished, and its own. At depth, the limit is the processor time for each request.

## The options

| option | verdict |
| --- | --- |
| Always poll, as SPDK does | An idle guest would cost a core, and a host has dozens of guests. |
| Poll in the task that drives the io_uring | It hides only the drive's wake-up, and it polls on threads that serve no guest. |
| **Poll in the servers, while recent waits were short** | Chosen. A server that yields to its runtime instead of sleeping sees the guest's ring, its socket and the io_uring alike. |
| Have the drive read the guest's memory, as QEMU does | The guest could change a write after it was taken, so that the image and a replica would differ. |
| Delay interrupts until eight requests have finished | At depth 32 there already were eight to an interrupt, and no gain showed above the noise. |

A thread polls for at most 150 µs, which covers a fast drive's answer and a guest's wake-up. The value is a judgement. Waits for the drive and
waits for the guest are judged apart, so a slow guest on a fast drive is polled for only while its request runs. The price is that a guest
whose requests come less than 150 µs apart uses a whole core.

The vhost-user server tells the guest not to kick from the time that it takes a request until it is about to sleep. A server that dies
meanwhile leaves that flag set, so the next one clears it and looks at the ring.

A write's data is copied into an aligned buffer, which the drive then reads. Each thread reuses up to 64 single pages, and buffers of 64 KiB or more come
from a pool. Other sizes are still allocated and zeroed. Over NBD, a small write passes through the connection's read buffer first.

Both servers stop taking requests after 16, or after 128 to 256 KiB, and let the drive start on those. Batches of 8 and 16 requests, and
submitting after 4, 8 and 16, could not be told apart on a busy machine.

A turn of the runtime takes about 3 µs, in which a polling server notices nothing. So the vhost-user server polls the ring and the io_uring itself, for 15 µs at a time. In single runs on an idle
machine, that raised writes at depth 1 from 13,400 to 16,200 a second, writes at depth 32 from 108,000 to 120,000, and flushed writes from 6,700 to 7,600. Polling for 400 µs in place of 150 gained nothing.

## What was measured

[docs/performance.md](../docs/performance.md) has the current figures. The ones below are older than the polling that the last paragraph describes.

These are from `tidewater-bench serving --scale 0.25 --seconds 1 --repeat 3`, in a release build without LTO, on a machine that was
busy with other work. Each ratio is the median of three runs, with the worst in brackets. QEMU is qemu-storage-daemon 10 with native AIO.

| pattern | vhost-user-blk, a second | over the bare drive | over QEMU | NBD over QEMU's NBD |
| --- | --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 11,600 | 0.98 (0.85) | 1.98 (1.71) | 2.13 (1.87) |
| 4 KiB writes, depth 1 | 12,500 | 0.85 (0.83) | 2.21 (1.85) | 1.68 (1.66) |
| 4 KiB reads, depth 32 | 79,500 | 0.63 (0.60) | 1.54 (1.52) | 2.65 (2.30) |
| 4 KiB writes, depth 32 | 108,500 | 0.61 (0.46) | 1.06 (1.02) | 2.64 (2.36) |
| 4 KiB writes, each flushed | 3,900 | 0.66 (0.41) | 1.11 (0.99) | 1.37 (1.01) |
| 1 MiB sequential writes | 10,500 | 1.09 (1.01) | 1.23 (0.79) | 1.98 (1.82) |

In two more runs with another client, reads at depth 32 reached only 1.00 and 0.74 of QEMU's rate. A connected guest that was idle for two
seconds never woke the server's thread.

The target of 85% of the bare drive is missed at depth 32 and for flushed writes. At depth 32 the kernel takes 60% of the thread's time, which is about
what the bare drive's client spends in all, and the rest is spread thinly over the agent. A flush goes to a blocking thread and back, and takes
143 µs where the drive takes 69.
