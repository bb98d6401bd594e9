# A handoff is one swap on one record

Date: 2027-01-04. Status: in force. "Go" is now called the cutover, and a seizure a failover. The figures and the limits below are those of the first model, which ran only the innermost
state machine. [copy-task](copy-task.md), [model-cost](model-cost.md) and [roll-call-model](roll-call-model.md) describe the later ones.

## The problem

After "go", the source cannot tell a dead destination from a paused one, and neither side can tell
a lost request to the registry from one that will land later. Yet exactly one of them must serve,
and no promise may rest on a clock.

## The decision

Each disk has one record. A gate opens only when its copy wins a swap from epoch *e* to *e* + 1.
After "go" the destination asks for that epoch, and a source that hears nothing asks for the same
one. Abort, promotion and deletion swap the same record. A late swap is harmless, because it names
an epoch that has passed.

The other options were rejected by argument. None was built or measured.

| option | why not |
| --- | --- |
| A lease on the disk | It is safe only while clocks and pauses are bounded. Guests would also stop whenever the controllers are down for longer than a lease. |
| A lock in the registry | A dead holder's lock must expire, which is a lease, or be broken, which needs an epoch to fence the old holder. Then the epoch does all the work. |
| Two-phase commit between the hosts | If the deciding side dies after "go", the other stays closed until it returns. Putting the decision in the registry cures that, and is this design with more rounds. |
| Read the record, and reopen if it is unchanged | A paused destination can swap just after the read. |

The cost: the guest's pause includes a swap, and a source that has said "go" stays closed for as
long as it can reach no controller.

## The check

`crates/ownership/tests/model` runs the real `DiskRecord::apply` and `CopyMachine::step` under stateright.
Writes, pauses, timeouts, reconnections, old records, and lost, late or repeated swaps have no
bound. A crash may fall between two actions. In every state:

- at most one copy can acknowledge a write or serve a read, and it has every acknowledged write;
- a stale copy never serves again, and an owner stops by the time the record names another;
- epochs only rise, each has one owner, and the record gives a copy one part;
- the record's owner gets back to serving with no help but the registry's, unless its own
  directory was rolled back and it is quarantined.

| story | highest epoch | crashes | states | with one more crash |
| --- | --- | --- | --- | --- |
| a move, with an abort | 4 | 2 | 117,516 | 231,188 |
| a held move, redirected, with repeated orders | 2 | 0 | 18,901 | 112,101 |
| there and back | 4 | 1 | 80,176 | 229,590 |
| a sync standby promoted, by handoff or seizure | 3 | 1 | 134,799 | 274,673 |
| the same, with an abort and the standby's removal | 3 | 0 | 213,968 | 871,238 |
| a move, then promotion of an async standby | 4 | 1 | 173,602 | 501,602 |
| a move, then promotion of a sync standby | 3 | 0 | 134,650 | 690,754 |
| a move, with a witnessed rollback | 4 | 0 | 53,797 | 285,310 |
| a promotion, with a witnessed rollback | 3 | 0 | 1,036,892 | 3,873,933 |
| a move, with an unwitnessed rollback | 4 | 0 | 55,127 | 304,415 |
| a promotion, with an unwitnessed rollback | 3 | 0 | 1,048,059 | 3,977,889 |

The suite took 35 s on two cores. `TIDEWATER_MODEL_DEPTH=1` gives the last column.

## Bugs in the first version

The first three were suspected on reading, and the search confirmed them. The fourth was its own.

1. **A former owner could overwrite the next one.** Ash hands the disk to birch, and doesn't hear
   the result. Birch hands it to the standby, which restarts with its commit in flight. Ash
   reconnects and resynchronises the standby to old bytes, and the standby then opens with them.
   Only a seizure raised a replica's fence. Now every connection does (`Event::Connected`).
2. **Asking witnesses at start-up is too early.** A destination is rolled back with its commit in
   flight. At start-up it is only a replica; then the commit lands, and it opens with old bytes.
   An agent must ask again before it shows a closed copy a record that calls it owner.
3. **An order that arrived twice could list a copy as both live and retired**, so that a tombstone
   could fall on live data. A copy that the record knows is now refused a new part.
4. **A rollback undid a seizure's fence.** Seize, roll back, crash, and the former owner could
   reconnect and serve. A replica that finds itself owner now raises its fence. This took one more
   crash than the default bound, so a unit test keeps it.
5. A source whose claim was refused by a restored, older record never asked again. Found by reading.

## The search can fail

Five tests each leave out one rule and expect a trace: the epoch check, the swap before reopening
after "go", the swap before dropping a sync standby, and the fixes for bugs 1 and 2.

Nine edits were also made to the crate itself, one at a time:

| edit | what the search reported |
| --- | --- |
| no epoch check in a swap | two writers; two owners of an epoch |
| resume after "go" without a swap | two writers |
| a new epoch leaves the standby listed as in sync | two writers |
| enrolment takes any epoch | two writers |
| bug 3 put back | one copy with two parts |
| `StandbyLost` ignored | a wedge |
| an epoch asked for is not remembered | a wedge |
| a seizure raises no fence | nothing at first, so the promise that an owner stops once the record names another was added. That catches it. |
| no quarantine for an epoch never asked for | nothing, as the model's witness sees the same rollbacks. A unit test covers it. |

## What it doesn't show

- **A rollback that nobody witnessed can lose acknowledged writes**, and a test shows the trace.
  The other promises still hold. The model's witness knows of the last acknowledged write. A real
  one lags, and a rollback within that lag can't be seen.
- A standby rolled back with its seizure in flight lets the former owner serve until it hears of
  the swap. There is still one writer, and nothing is lost.
- Data is one bit a copy: whether it has every acknowledged write. Flushes, power loss and the
  contents of a stream are not modelled. Nor are restored registries, deletion, replacement of a
  standby, or more than one rollback; the first three have unit tests.
- The agent in the model is not the one that ships. It assumes that a copy sends streams only once
  it has opened since its start, takes none before it has seen a record read since its start, and
  finishes a drain before its next action.
