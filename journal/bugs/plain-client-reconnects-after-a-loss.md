# A client that reconnects to a plain export is not told of lost writes

Date: 2027-01-09. Found by a review of the known issues. Status: open.

## How it showed

QEMU used `follow/DISK` with `reconnect-delay`, which the manual forbids. Its owner lost power and an unflushed write. QEMU reconnected, and its flush succeeded.

## Cause

The agent drops the connection, as it promises. But that name has no write session, so a client that returns sends the same bytes as a new one.

## Why it is not fixed

No server can tell only the returning client. Its harmless twin is a client that was killed during the power cut and started anew, which sends the same bytes from the same address and must be served. So a fix must prevent the loss instead, which only the last option does.
It is still to be tried. About 200 files of tests and tools name `follow/`, and those that need unflushed writes would first have to name their write session.

These options were judged from the code, and none was built.

| option | verdict |
| --- | --- |
| Refuse that name after a loss. | Every new client would wait for an operator after each power cut. |
| Fail the first flush after a loss. | A new client would get that error, and could take it from the one that needs it. |
| Make every write on a plain export durable before its reply. | It is exact, but each write would cost a flush. |

## Tests

`plain_client_reconnects_after_a_loss.py` is expected to fail.
