# A busy leader took its hosts for silent

**How it showed.** An evacuation among 2,000 light hosts raised `hosts_silent` for nearly all of them, and `disk show` took up to 5 s. The thread that applies reports was less than half busy.

**Cause.** Every 0.3 ms that thread handed the state's lock to the waiting readers. It had the lock back only once the last of them had been scheduled, which on busy cores took longer than its own turn.

**Fix.** A reader that finds a writer at work leaves a request. The writer gives it a view at its next pause, and does not wait (`controller/live_state.rs`).

**Test.** `a_reader_is_served_in_a_long_writers_pause_with_all_changes_so_far` checks the new path, but cannot show the convoy. Only the fleet's trial `admitted` does, on busy cores.

**Cost.** Each turn of a writer makes one small allocation. [Pulses](../pulses.md) has the figures.
