# Bad sectors under a standby's log stopped it for good

**How it showed.** `standbys/refused_writes_cost_the_common_point.py run` failed once in twelve runs. It refuses writes around an undo file, where the log may also lie.

**The cause.** After a failed write the log was emptied and removed. The next stream's log got the same blocks, and failed again.

**The fix.** A file that has refused a write keeps its blocks, and is set aside as an owner's log is (`volume/replica/standby/reload.rs`).

**The test.** `damage/bad_sectors_under_standbys_log.py` aims at the log itself. It failed three times out of three before the fix.

**What is left.** A log that holds a saved part of a catch-up is not replaced, so it may meet the same sectors again.
