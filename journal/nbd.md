# Serving NBD

Date: 2027-01-04. Status: in force.

The aim: 1.5 times qemu-storage-daemon at 4 KiB and depth 32, no slower at depth 1, with memory
bounded whatever clients do.

## One thread, one task, no hand-offs

Most requests are a `pread` or `pwrite` on the page cache, which costs less than waking another
thread. So a connection has a thread, and one task on it reads requests, polls each at once, and
writes the replies together. At depth 1, `strace -c` shows four system calls for a write:
`epoll_wait`, `recvfrom`, `pwrite64`, `writev`.

Measured with `crates/nbd/examples/serve_file.rs`, which is this crate over a bare file: no volume
and no change tracking. fio's nbd engine, TCP on loopback, no TLS, a 256 MiB cached image, QEMU
10.0.2 through the page cache. Medians of three interleaved 2 s runs, in requests a second and the
server's CPU time for each. The machine was busy (load 14 to 16 on 32 cores), and runs of one
setting differed by up to 1.8 times, so only large ratios mean anything.

| | QEMU, `aio=threads` | QEMU, `aio=io_uring` | ours |
| --- | --- | --- | --- |
| 4 KiB random writes, depth 32 | 28,615, 44.7 µs | 38,305, 33.3 µs | 118,441, 7.5 µs |
| 4 KiB random reads, depth 32 | 33,785, 35.6 µs | 96,425, 10.2 µs | 143,290, 6.4 µs |
| 4 KiB random writes, depth 1 | 11,101, 49.5 µs | 13,568, 42.0 µs | 12,840, 28.8 µs |
| 4 KiB random reads, depth 1 | 10,297, 55.8 µs | 14,089, 33.3 µs | 13,856, 24.5 µs |
| 1 MiB writes, depth 8 | 1,302, 1,073 µs | 1,267, 1,082 µs | 2,592, 366 µs |
| 1 MiB reads, depth 8 | 1,847, 1,099 µs | 1,345, 737 µs | 2,272, 429 µs |

Against QEMU's better setting that is 3.1 times for writes and 1.49 for reads at depth 32. At depth
1 our medians are 2 to 5% lower, well inside the spread, on less CPU.

**A wrong guess.** We expected the size of a batch of replies to matter: too small costs system
calls, too large leaves the client idle. At depth 32, batches of 1, 4, 8, 16 and 256 gave 115, 135,
146, 118 and 154 thousand writes a second, and 132, 136, 147, 143 and 140 thousand reads, all with
overlapping ranges. Sixteen stays, to limit how long a finished request waits behind others.

## Memory that stuck clients cannot corner

A client can ask for 32 MiB and never read it. The first three options were rejected on paper.

- *A limit for each connection only.* 2,048 connections may then hold 64 GiB.
- *A shared pool that requests wait for.* Sixteen stuck connections empty 512 MiB for ever. Two
  hosts that forward to each other can also deadlock, each pool full of requests for the other.
- *The same, disconnecting slow holders.* It needs a clock, cuts off paused guests, and an honest
  client still queues behind every attacker.
- *A shared pool that nobody waits for.* Chosen. Each connection owns 256 KiB. If it cannot borrow
  more, it runs a large request in 256 KiB pieces. `tests/empty_pool.rs` shows 32 MiB requests
  working while stuck clients hold the pool.

The cost: with the pool empty, a large write is not one call to the device. If its copy stops being
the owner between pieces, "refused" would be a lie, so the connection is dropped. So is one whose
read fails after its first piece has been sent.

A thousand idle connections cost 74 KiB of resident memory and five file descriptors each.

## Smaller decisions

- A read-only export does not advertise multi-conn. Each connection to a standby sees its own frozen
  point, and nbdcopy would otherwise assemble an image from several.
- When 512 handshakes are under way, the oldest is evicted. Refusing the newest would let idle
  sockets lock everyone out.
