# A full drive, or one flipped bit in `sums.log`, cost every checksum

Date: 2027-01-10. Status: fixed. Found by a model, trying known suspicions.

**How it showed.** A bit had flipped in a block that nobody read. The guest overwrote other blocks on a full drive, and the agent restarted in good order. The damage was then served, and `disk verify` passed. One flipped bit in `sums.log` did the same.

**Cause.** A log that could not grow was retired, and one with a damaged record was discarded. All checksums were then made from what the drive returned.

**Fix.** The log and the table may use the headroom and the upper half of the reserve, and the log is kept short enough for that (`volume/checksums/room.rs`). Each record is also written to `sums.twin`, which is read where the log proves that it has lost one
(`volume/checksums/twin.rs`). [The decision](../lasting-checksums.md) has the other options.

Three smaller losses of the same kind went too. One flipped bit in a sector of the table is corrected by that sector's CRC, except in its last checksum and its generation. The first try corrected those too, and the simulation showed that a misplaced sector then passes.
A page of the table that cannot be read is given up only after 25 s, and costs no other page. A table that cannot be written costs only the pages with new checksums.

**Tests.** `read_errors_of_the_table_that_pass_cost_no_checksum`, `a_restart_on_a_full_drive_costs_no_checksum` and `damage_to_any_byte_of_the_log_costs_no_checksum`. `known_damage_outlasts_damage_to_the_checksums_log` now damages both files, since it needs the checksums lost.

**Cost.** One more buffered write for each record, and no sync. A commit on a disk with a log writes no record.

**Without a reserve.** If that is half spent or withheld, the log is still retired. The next round of upkeep then writes a summary over the retired file, which takes no new blocks.

**What remains.** A crash between those two steps costs every checksum. So does a restart if that summary does not fit, or if the retired file is needed for its list of damaged blocks.
