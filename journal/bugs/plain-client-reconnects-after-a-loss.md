# A client that reconnected to a plain export was not told of lost writes

Date: 2027-01-09. Found by a review of the known issues. Status: fixed.

## How it showed

QEMU used `follow/DISK` with `reconnect-delay`. Its owner lost power and an unflushed write. QEMU reconnected, and its flush succeeded. The export `DISK` did the same.

## Cause

The agent drops the connection, as it promises. But those names have no write session, so a client that returns sends the same bytes as a new one.

## Fix

No server can tell only the returning client. Its harmless twin is a client that was killed during the power cut and started anew, which must be served. So the loss is prevented instead.
On an export whose name has no write session, each write of a client that may reconnect by itself is made durable before its reply.

NBD cannot ask whether a client reconnects, so the server assumes so, with two exceptions that it knows by their handshakes: libnbd without a metadata context, which includes fio, and Tidewater's own client.
Both report a lost connection to their caller, which is how a plain export tells of a loss. The torture harness now shakes hands like libnbd, so that it keeps its unflushed writes.

| option | verdict |
| --- | --- |
| Refuse that name after a loss. | Not built. Every new client would wait for an operator after each power cut. |
| Fail the first flush after a loss. | Not built. A new client would get that error, and could take it from the one that needs it. |
| Make every client's writes durable. | Not built. Clients that do report the loss would pay too, and most fault tests would have no unflushed writes left to lose. |

## Cost

QEMU and its tools pay for a sync with each write on a plain export. An attachment's export costs nothing more. These are single runs of `qemu-img bench -w -t writeback`, with debug builds on ext4 on a loaded machine.

| writes | before | after |
| --- | --- | --- |
| 2,000 of 4 KiB, one at a time | 1.4 s | 6.9 s |
| 20,000 of 4 KiB, 32 at a time | 3.8 s | 14.7 s |
| 200 of 1 MiB, 8 at a time | 0.45 s | 0.59 s |

## What it does not cover

A program on libnbd that reconnects must act on the error that it was given. And if an operator starts a disk from a copy that lacks flushed writes, a client that returns to a plain export is not told.

## Tests

`plain_client_reconnects_after_a_loss.py`, with and without `own`, fails without the fix. It used to wait for the loss, which no longer happens, and now requires an error or all the writes.
QEMU and libnbd were run, and nbdkit and `nbd-client` were not. Any handshake but the two exempt ones gets durable writes.
