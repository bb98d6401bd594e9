# Two erased blocks at the end of a log pass for a torn record

Date: 2027-01-09. Found by: a review of the known issues. Status: open.

**How it shows.** The power fails just after a flush, and two blocks of the log's last record then read as zeroes. The disk is served without that write, and with no alert.

**Cause.** A power cut in the middle of that record's write leaves the same bytes.

**Fix.** None has been tried. Telling the two apart takes a second durable write before each flush is confirmed.

**Test.** `damaged_log_hides_lost_writes.py erased` is expected to fail.
