# An older imported file was served after a crash

Date: 2027-01-09. Status: fixed. Found by independent testing of the promises.

A file that version 9 had imported in place was put back from an older copy after a kill of the agent. The disk served the old data, and overwrote its sync standby with it.

Only a file on a file system of its own had a sync counter, and no file in place had a stamp. Now each has both. The stamp notices a program that keeps the file's attributes, and so its counter, and sets its time back.

The test is `an_older_imported_file_that_is_put_back_after_a_kill_is_not_vouched_for`. Until such a file has been migrated, raising its counter costs three more syncs.
