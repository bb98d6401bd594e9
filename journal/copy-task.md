# One task owns each copy, and its decisions are one pure state machine

Date: 2027-01-04. Status: in force.

## The problem

The state of a handoff was kept in seven places, and four tasks changed it through seven mutexes.
The model checker ran only the innermost state machine, with a hand-written imitation of the rest.
The one bug that lost data under a single fault ([late-cutover](late-cutover.md)) was in the rest.

## The decision

`CopyMachine` joins the ownership machine with three machines that decide when to raise its events:
the handoff, the sync standby's enrollment, and the failover. One task for each copy drives it, and
so do the model checker and the simulation.

| question | chosen | the other option, and why not |
| --- | --- | --- |
| How does the machine know the time? | It does not. It puts a duration into each operation, and the driver reports the timeout. | Passing `now` puts an instant into every state, so the model would never see a state twice. |
| How is a late result told from a current one? | Each machine has one operation at a time, and the driver drops the result of a cancelled one. | A counter for attempts has no bound, so the model could not finish. What a cancelled operation has already sent still arrives, and the model keeps it in a queue. |
| Where is the record? | The driver shows it to the machine, with the streams' states, as a `Situation`. | A machine that stored it would multiply the model's states by the record's versions. |
| What does the task itself wait for? | Only what must be durable before the next decision. | It used to wait for stopped streams to end. One stuck thread would then hold up every timeout. |

The ownership machine kept its rules. It lost one action, because the handoff machine now orders the cutover.
The attachment fence is a machine of its own inside the gate, because every guest's request
consults it, and those must not wait for the task.

An owner with an idle sync standby used to wake ten times a second to look at it. It now wakes only
when the stream's state or the record changes.

## What went wrong on the way

- The first model that drove the whole machine had up to 21 times as many states (2.8 million for a
  sync standby that lives through a move, against 135,000). Most came from steps that no other copy
  can see, such as a pause before a retry. The model now finishes those at once.
- A failover first forgot stale tracking on another thread, as an operation that could be cancelled.
  Work on another thread goes on after it is cancelled, and could have erased what a later cutover
  handed over. The task now waits for it. This was found by reading, before it ran.
