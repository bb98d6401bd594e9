# Readers get a view that never changes

Date: 2027-01-10. Status: in force. It replaces the lock of [scale](scale.md). Since [pulses](pulses.md), a writer no longer hands its lock to readers.

## The problem

The leader's state lay behind one lock. A scan held it against every report, so a hand-written scheduler shared the lock's time among scans, brief readers and writers. Every scan of the fleet had to be cut into
slices, and to allow for changes between them. A report could wait for seconds, so a *preview* of it went ahead, lest the wait count as lag. Under a large rollout the holds of the lock summed to 51 s a minute.

## The options

| option | verdict |
| --- | --- |
| Two copies of the state, with each change applied to both | The writer must wait for the slowest reader before it can change the second copy. That is today's problem again. |
| A task that owns the state, and publishes a copy after each batch of events | Nobody ever waits. But a published copy always exists, so every report would copy the nodes above its host and the host's whole status. Every wake-up would also have to be put off until its change was published. It was not built. |
| **Collections that share their structure, and a copy only when a reader wants one** | Chosen. A reader clones one pointer. The writer changes the state in place unless a view is alive, and otherwise copies only the path to what it changes. |

So the state has one writer at a time and not one task. A reader can wait for that writer's turn of 0.3 ms, and never for another reader. The collections are `imbl`'s. `cluster/shared.rs` has the few wrappers.

It removed the scheduler, the second way to read, the slices, the previews, the sliced tally and the rollouts' `Source`: 1,311 lines went and 980 came. The fleet's clock can be stopped and set, which the tests of alerts use.
The API's tests still wait in real time.

## What went wrong

- **A long writer starves the reports.** At first the task that applies reports gave way after each one. Roll calls and the registry's watch held the state for milliseconds at a time, so each let one report in. After a restart of all
  controllers, 872 of 1,000 hosts counted as silent. The rule in [scale](scale.md), that reports need a fixed share, had been lost. Both now work on a copy and only swap the result in, and a writer keeps its turn for 0.3 ms.
- **Views were first taken under an exclusive lock.** Readers then queue behind one that was preempted. That was changed by reasoning, and not measured.
- **Trees of names are slow.** Each comparison reads another allocation. Hosts are found by hash now, beside the tree that lists them.

## What it costs

It is no cheaper at rest. With 1,000 written hosts on a busy machine the leader used 1.52 cores before, with TLS, and 1.43 and 1.45 after, without. Freeing old views was 3.8% of the leader's samples in an order's first seconds,
and the C library's allocator about 16%. No run has compared the waits of the old lock and of the views by themselves.
