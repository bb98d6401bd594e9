# A write after a forced start is not part of the standby's point

Date: 2027-01-05. Status: in force.

## The problem

A torture run at c2c3abf (etcd, TLS, the rollbacks mix, seed 1270793361) reported `InconsistentPoint` for a disk that had been started
from its asynchronous standby. The fault was the checker's. Times are seconds into the run.

| Time | Event |
| --- | --- |
| 42.6 | The owner's import volume is reverted. The standby on dogwood lacks the last flushed writes, as an asynchronous one may. |
| 65.240 | The operator writes the disk off, and tells its guests to stop. |
| 65.346 | The operator runs `disk force-start --use dogwood`. Dogwood serves from 65.389. |
| 65.385 | A guest that had been resting since before it was told to stop opens a new connection. It writes at 65.410. |
| 65.436 | The operator reads the disk. It has that write, and lacks writes that were flushed at 42.6. |

The image differed from the standby's last frozen image, which had passed the same check, in that one write alone. The guest had connected
after the forced start, so the product was right to serve it. The checker took its write for the newest one of the point.

The first guess was a second bug like that of [overtaken-owners](overtaken-owners.md). No stale copy was involved.

## Options

| option | verdict |
| --- | --- |
| Wait for every guest to hang up before the forced start | That can take 20 s, and the rig would no longer test guests that wait through a forced start. |
| Ignore every unanswered write when looking for the newest | That would hide an old guest which was allowed to write on top of a loss. |
| **Ignore only the writes of connections whose first request followed the start of the command** | Chosen. |

The rule applies only to a disk that has been written off. The rest of the image must still be a point, and a write from any earlier
connection still counts. `check/tests/forced_starts.rs` tests all three cases. The saved history of the run fails without the rule, and
passes with it. No limit, timing, workload or seed has changed.
