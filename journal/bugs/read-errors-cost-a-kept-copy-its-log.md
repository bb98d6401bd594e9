# Read errors that passed cost a kept copy its flushed writes

Date: 2027-01-10. Status: fixed. Found by a model, trying known suspicions.

**How it showed.** A disk's owner was dead, and its standby had been removed and was kept. Its drive failed the reads of one block of the log for 35 s. The copy then deleted that log, and every later recovery gave older data.

**Cause.** [A copy that was no standby any more](long-read-errors-cost-the-last-point.md) could give its point up after 25 s, so that its image could be recovered.

**Fix.** A kept copy gives up nothing (`agent/host/last_points.rs`). After those 25 s it reports that it may be incomplete, and `disk recover --from` reads its image with that warning. The log stays, so a later recovery has every write if the drive works again.

**Tests.** `passing_read_errors_cost_a_removed_standby_its_writes.py`, and `long_read_errors_cost_the_last_point.py removed` for a sector that stays bad.

**What remains.** While the sector stays bad, a recovery lacks all the writes that only the log has, and not just that block's.
