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
