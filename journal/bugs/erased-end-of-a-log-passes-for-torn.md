# Two erased blocks at the end of a log passed for a torn record

Date: 2027-01-09. Found by: a review of the known issues. Status: fixed.

**How it showed.** The power failed just after a flush, and two blocks of the log's last record then read as zeroes. The disk was served without that write, and with no alert.

**Cause.** A power cut in the middle of that record's write leaves the same bytes.

**Fix.** After each record with data, and before its flush is answered, the owner durably writes a *receipt* with the record's number to the log's first two blocks (`volume/log/receipt.rs`). A log that lacks a record with a receipt keeps
its copy from opening, and so does one that has lost both receipts. Version 10 finds records by their heads, so it reads such a log as before.

More parity or a second copy of each record would have added no wait, but an erasure of one more block would have been just as silent.

**Test.** `no_erased_blocks_of_the_last_commit_and_its_receipts_hide_its_loss` in the simulation erases every subset of those seven blocks. The story is `damaged_log_hides_lost_writes.py erased`.
The test of any two bad blocks now covers the last record too. The test that counts a commit's writes now expects exactly two.

**Cost.** A commit on a disk with a log takes two durable writes in a row, in place of one. Where the owner's drive is the limit, a guest that waits for each flush therefore gets about half its rate. That was counted, and not timed.
A disk with no replica and no backup has no log by default, and is as fast as before. A drive that destroys both receipts keeps a crashed copy from opening, although its records may be whole.

**What remains.** A bare record has no receipt, because its flush syncs the image. If both heads of the last one are erased, the owner keeps the data, but a replica may not be sent it.
A log with stamps notices that, and also shows that the change index has lost its end. `no_erased_end_of_the_change_index_or_of_the_log_hides_a_write_from_a_peers_backlog` erases both.
