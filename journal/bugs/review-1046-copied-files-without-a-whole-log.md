# Copied files without a whole log

Date: 2027-01-08. Findings: reviews 1046 and 1047. Status: fixed.

Files that are copied while in use are of different ages, so recovery passes over a log that does not fit them. It also passed over one that was missing. A crashed copy that was restored without its
files called `log` was then served without its last flushed writes, and with no alert (1046).

The opposite went wrong too. If the guest's records overtook a slow backup of the log, that had a gap, and the restored copy could never be opened (1047).

Both now quarantine the copy. Nothing is served by itself, and `disk recover` gets what the image has. Passing over the log with a gap would have been simpler, but could have hidden real damage.
A copied log that is whole and only too old was left to the roll call, until [review 1190](review-1190-a-backup-of-live-files-hid-an-older-image.md).

The stories are `durability/files_without_their_log_lose_flushed_writes.py` and `backups/backup_of_a_busy_log_cannot_be_opened.py`, and the tests are in `crates/volume/tests/committing.rs`.
