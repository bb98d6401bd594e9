# A log that had ended outlasted a crash

Date: 2027-01-10. Found by two failures of the suite. Status: fixed.

**How it showed.** `a_lone_disk_keeps_its_commits_and_has_a_log_only_while_they_go_on` waited in vain for a log to go. Both times the agent had computed checksums after the power cut, as it does for a disk without a log.

**Cause.** This is inferred from those logs. On the slow machine the log had ended just before the cut, and the removal of its file was not durable. The state no longer named the file, so nothing read it, and nothing removed it until the next log. It only took space.

**Fix.** A copy that opens without tracking removes those files, unless its files were replaced from outside.

**Test.** `a_log_whose_removal_a_crash_has_undone_goes_when_its_copy_is_opened`. It costs one look at the directory for each opening.
