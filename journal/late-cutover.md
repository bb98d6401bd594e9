# A cutover names the epoch at which the gate was drained

Date: 2027-01-04. Status: in force.

## The problem

A move could complete with no error and still lose flushed writes. The source closed its gate, and
queued a command for the stream's thread to send the cutover. If that thread stalled for 2.2 s, the
source gave up, won epoch *e* + 1 and served again. The thread then woke, and stamped the old
cutover with the source's *current* epoch. The destination asked for *e* + 2 and won, while the
source was still acknowledging flushes. A script that stalled the thread lost writes in 8 runs of 8.

None of our checks could see it. The model sent the cutover in the same step that closed the gate,
the simulation called the stream directly, and torture paused only whole processes.

## The rule that was missing

A message that may wait in a queue must carry the facts that it was decided on. It must not look
them up when it is finally handled. The compare-and-swaps already followed that rule, and this one
command between two threads did not.

| option | why, or why not |
| --- | --- |
| **The command names its epoch, and the stream drops it if the source has a later one** | Chosen. It costs one comparison. The check is made on the epoch that is really stamped on the cutover, so there is no window between checking and stamping. |
| End the stream whenever a handoff is given up | The stalled thread would have to notice before it sent, which is the same race. Waiting for it to end would keep the gate closed for as long as it is stuck. |
| Have the destination remember the epoch of the last preparation | It would work, but it puts the rule in the host that lacks the facts. |

These were weighed by argument, and only the first was built. The other commands to a stream were
read for the same mistake. The preparation already named its epoch, and the rest decide nothing.

## Three smaller faults in the same code

- A handoff that was given up threw its reason away. The reason is now logged, and is the move's `error`.
- The wait for the destination's answer was always 2.2 s, so a destination whose sync always took
  longer could never win. It now doubles from the second timeout on, up to 17 s. The first retry
  keeps 2.2 s, because one timeout is more often a passing stall, and the guest waits all that time.
- A sync standby decided whether it had lost acknowledged writes *before* it fenced its owner. But
  fencing reads the journal again, and only that shows what a failed sync has dropped. The standby
  now fences first, and then checks both that it is current and whether it lost writes.

## How it is checked

With the comparison taken out (`lab/mutants/late-go.patch`), the random simulation failed at seeds
9, 42 and 152 in three runs, the model finds a lost write, and a story with a real stalled thread
reads back wrong data. Any crash point can now stall one thread: see `lab/crash-points.md`.
