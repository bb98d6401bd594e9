# Strict mirroring once a move is ready

Date: 2027-01-10. Status: in force. It narrows what [convergence](convergence.md) says about the window.

## The problem

In active mirroring a write goes to both sides before it is acknowledged. Here a guest could always be a window of up to 32 MiB ahead, so a move showed `ready` while only its source had an acknowledged
write (`moves/write_is_acknowledged_before_its_destination_has_it.py`). No data was at risk, because a destination cannot take the disk alone.

## Options

| option | verdict |
| --- | --- |
| Wait from the end of the first pass | Each write would queue behind up to 48 MiB of bulk copy. |
| Engage the destination as a sync standby | That waiter holds reads and flushes too, and only a new epoch releases it. Its callers take its first entry for the standby. |
| Send a write as soon as it is staged | It saves the source's log and image from the wait. But a crash of the source could then leave the destination with a write that no log lists. A standby keeps a tail for that, and a destination has none. |
| **A mark in `Backpressure`, up to which writes may be answered** | Chosen, in `mirror/sender/planner/strict.rs`. It ends with the grant that the agent already takes from a stream that is stuck. |

Only a held move is ever `ready`, so an evacuation without `--hold` or libvirt pays nothing. Making a guest wait at once would stall it for its whole lead, so it is first held to half of the stream's rate.

The controller shows the state, and may be down, so the source cannot wait for it to hear. It reports at 500 ms, and lets the guest go at 600 ms. A frame's own age counts, and not the peer's silence, so a
destination that answers steadily and late is given up too. It then gets 2 s of probation.

## The cost

A held move of a thin disk of 2 TiB, with both agents on one busy machine, and before [the log of filled blocks](thin-disks.md). Each figure is one run's writes per second.

| guest | window | strict |
| --- | --- | --- |
| depth 1 | 7,650 | 287 |
| depth 32 | 5,447 | 2,932 |
| depth 1, flushing | 1,395 | 298 |

Most of that was [the source's first writes to its holes](guests-beside-a-copy.md#a-write-in-a-ready-move), and a guest of depth 1 keeps about a third of its rate.

A guest that keeps sixteen writes of 1 MiB in flight under `--limit 5MB` was ready after 21 s, and now is not after 25 s.

## A wrong guess

A prepared move to an async standby gets no grant, so it waited for a strictness that could not come, and was never ready. It is now ready without that, so its writes do not wait.

## The tests

`lab/simulation/tests/convergence.rs` has four, which begin with `a_write_during_a_ready_move_is_acknowledged_once_the_destination_has_it`.
