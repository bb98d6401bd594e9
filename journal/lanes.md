# One stream over several connections

Date: 2027-01-05. Status: partly replaced by [lanes that write](lanes-that-write.md).

## The problem

One thread that checksums, encrypts and sends carries between 12 and 18 Gb/s, so a move could not fill a link of 25 Gb/s with TLS. Bulk copy
also could not pass 96 MiB for each sync of the destination, which is 31 ms of that link.

## The options

| option | why not, or why |
| --- | --- |
| Independent streams, striped by address | Nothing needs reordering. But every recovery point, checkpoint and cutover becomes a barrier across connections, and the simulation and the model would no longer describe what runs. |
| Several connections under one byte stream | The protocol would not know of it. But a byte stream is read into the caller's buffer, which costs a copy, and the checksums stay on one thread. |
| Encrypt one connection's records on several threads | TLS libraries do not offer it, and one socket's system calls are half of the cost. |
| **Send large payloads on lanes, and everything else on the stream's own connection** | Chosen. The order is that of one connection, as before. A payload is not copied, and its checksum is computed on its lane. |

Only the last was built. Its cost is that one slow lane holds up the whole stream.

## The rules

1. A lane is authorized like its stream. It also names that stream by a hash of the stream's random key, so it cannot join a later one.
2. A payload carries the number of its frame, and is refused for any other frame.
3. A lane's thread never touches the volume. So the rules of [streams](streams.md) need not wait for it, and it ends when its stream does.
4. An open lane that fails ends the stream. A lane that cannot be opened does not, and is tried again after 2 s.
5. Lanes open once a stream sends 16 MiB in 50 ms, and close after 2 s below that rate, when everything on them has been acknowledged. An
   idle standby therefore has one connection and one thread, and the number of streams with lanes is bounded by the link's rate.

## Lanes under faults

The torture rig's disks hold 4 MiB, so its streams never reached 2.7 Gb/s, and no fault had ever met a lane. Larger moves would have needed 16 MiB in
50 ms from devices that are served through FUSE, and would have put only bulk copy on lanes. So the rate is a setting of the agent, `--lanes-above`,
which also suits a path on which one connection is slow. A payload that reaches that rate by itself counts as large. At a very low rate every guest's write
therefore travels on a lane, between the recovery points, checkpoints and cutovers on the stream's own connection. The rig gives each host another rate.

## Checkpoints

A crash may cost 128 MiB or half a second of the link, whichever is more. Scaling the limit by a measured rate would overshoot whenever
acknowledgements arrive in a burst. So the limit uses no rate: copying waits once the unsaved data is over 96 MiB *and* began more than
375 ms ago. A checkpoint is due at a quarter of both. Moving 4 GiB took 541 syncs at the destination, and now takes 79.

## Measurements

`life-idle` at an eighth of its size, with TLS, on a busy machine, took 2.05 s with one connection and 1.67 s with lanes, in one run each. It used 1.1
and 1.6 CPU seconds a GiB. With lanes the link carried 96% of its nominal rate for most of the move, which is all that it can with packets of
1,500 bytes.

With the image on direct I/O and guests on vhost-user-blk, these are the median (and worst) of three runs. The workloads had 0.18 of their size, and
the machine had more runnable threads than processors. The wire limit here assumes 99% of the link, so even a perfect move would take 1.035 times as long.

| workload | time over the wire limit | bytes sent over data | worst guest's worst 2 s | CPU seconds a GiB |
| --- | --- | --- | --- | --- |
| `life-idle` | 1.11 (1.38) | 1.01 | | 1.9 |
| `life-sequential` | 1.28 (1.58) | 1.13 | 1.00 (0.99) | 2.3 |
| `life-random` | 1.44 (1.46) | 1.07 | 0.82 (0.80) | 2.7 |
| `life-commits` | 1.13 (1.15) | 1.01 | 0.64 (0.43) | 2.2 |
| `life-host` | 1.55 (1.67) | 1.04 | 0.98 (0.97) | 4.7 |

## How many lanes

On a Zen 3 processor the lanes' threads are the bottleneck, at about 8 Gb/s each. In single runs of `life-idle` at 0.4 of its size, three lanes took 1.14 times the wire limit,
four took 1.10 and five took 1.08. A stream has four, because the fifth gained no more than runs differ by. On Zen 5 the full-size workload takes 1.06.

## What went wrong

- **The TLS library read its socket in small pieces,** with a system call for each. A connection now reads ahead in large pieces underneath it.
- **A lag of 4 ms of the link is not small at 25 Gb/s.** The gate closed with up to 12 MB on the way, which may be 3,000 scattered writes. With a cap of
  2 MiB, the pause of `life-random` fell from a median of 27 ms to 10.5 ms, in four runs each.
- **aws-lc-rs made every command 30 ms slower**, because it seeds its generator from CPU jitter. `.cargo/config.toml` turns that off, and the
  kernel supplies the entropy, as it did for `ring`. Creating an authority took 10 ms with `ring`, 41 ms with jitter and 15 ms without. The
  library needs only a C compiler to build.
