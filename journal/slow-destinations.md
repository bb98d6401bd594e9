# Moves to very slow drives

Date: 2027-01-08. Finding: 6. Status: in force.

A move of 32 MiB to a drive of 100 IOPS had not ended after 901 s, and its guest had stalled for up to 7.6 s.

## The cause was not the one that we had guessed

We blamed the pre-sync, which never slowed a guest below 1 MiB/s. That is 256 writes a second, so it was too high. But most such moves never got as far as a pre-sync.
Backpressure follows acknowledgements, and lets the guest go after 600 ms without one. At least 4 MiB were in flight, and the window was 32 MiB, which are 10 s and 80 s of such a drive.
The destination acknowledges up to 32 frames together. So it always looked dead, the guest was let go, its writes became dirty blocks, and it dirtied them faster than they were copied.

## Options

| option | verdict |
| --- | --- |
| Only lower the pre-sync's floor | Done too, to 64 KiB/s. It helps a drive that takes writes fast and syncs slowly. It does nothing for a move that never catches up. |
| Halve the guest's rate again and again, as QEMU's auto-converge does | Not built. A stream that is silent for 1.5 s loses its right to slow the guest, and should, since it cannot be told from a dead one. It would also be a second throttle beside the window. |
| Have the receiver acknowledge each frame | Not built. One frame of scattered blocks is already 1.3 s of that drive, and older receivers would not do it. |
| **Narrow the stream until acknowledgements come several times a second** | Chosen. The window that we already have then works. |

A destination is *slow* once its frames have taken over 600 ms for 5 s. One silence counts for at most 2 s, so a single stall is not enough. A slow move stops mirroring eagerly, because the guest's
scattered writes would crowd out the first pass. When it has to converge and the guest is 256 KiB ahead, its window and its amount in flight drop to 32 KiB, and its frames to a quarter of that.
They grow while frames take under 100 ms. A guest that is beyond the new window writes one byte for every two that arrive. Stopping it would have been a stall of 80 s.

The first design narrowed every slow stream. On a drive whose every request takes 166 ms that would have cut a plain copy from 3 MB/s to 100 kB/s, for no guest's benefit.

Below about 15 IOPS even the narrowest stream is silent for too long. Holding the guest to that would starve it, and handing it such a drive would be worse. So the guest runs free, and after 30 s the move says that it cannot end.

## Measured

`slow_destination_stalls_its_guest.py`, with a disk of 16 MiB. Each figure is from one run on a machine with a load of over 100.

| guest's writes a second | drive's | 14f354d1 | now |
| --- | --- | --- | --- |
| 200 | 100 | ends in 9 s; stall of 3.43 s | ends in 19 s; stall of 0.59 s |
| 2,000 | 100 | not ended after 205 s; stall of 10.3 s | ends in 79 s; stall of 0.68 s |
| 200 | 5 | not run | says why after 49 s; stall of 0.62 s, and the guest keeps 174 writes a second |

The finding's own story, in which the drive is slow from the start, took 256 s with narrowing alone. Giving up eager mirroring brought that to 34 s.

A drive that limits requests and not bytes would take a dense set of dirty blocks much faster if the gaps between them were copied too. That was not tried, since such a move should go elsewhere.
