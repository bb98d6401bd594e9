# A move's pause was understated in a large fleet

Date: 2027-01-10. Status: fixed. Found [on separate machines](../where-the-time-goes.md).

**How it showed.** The median `pause_ms` of 6,000 moves was 1.1 ms, although a commit to the registry took over 10 ms. One source's log had pauses of 42 to 316 ms, and 15 of its 20 moves showed under 5 ms.

**Cause.** A claim stores only the part of the pause that has passed by then. The whole follows in a report. If no report is made before the source's copy forgets its move, only the next full report has it.
The leader waits 45 s for that, and the hosts of a large fleet report less often. This chain is from reading.

**Fix.** The first heartbeat after a handoff has its figures, whatever else it leaves out. If that is lost, the leader asks for a full report, which has them all.

**Test.** `each_handoff_is_told_in_the_next_heartbeat_and_then_left_out`. The run on separate machines was not repeated.

**Cost.** One heartbeat after each handoff is not a pulse.
