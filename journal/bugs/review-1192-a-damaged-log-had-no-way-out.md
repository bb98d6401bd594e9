# The alert for a log beyond repair named no way out

Date: 2027-01-08. Finding: review 1192. Status: fixed.

Two bad blocks in one record rightly keep a copy from opening. Its alert offered only a stale copy, although there was none and the image lacked just the last seconds. The error now says how to import that image.
A quarantine would have allowed `disk recover`, but it gives the log up for good, and a drive's read errors may pass.

Only the story tests the wording. It is `damage/log_beyond_repair_has_no_way_out.py`.
