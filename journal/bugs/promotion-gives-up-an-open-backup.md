# A promotion gave up an open backup

**Found by** a model, checking the promises.

**How it showed.** A backup that the owner served was given up when its disk was handed to the standby, although the manual says that an export outlasts promotions.

**Cause.** The former owner's files pass to a standby with a new id. The record still named the old copy as the exporter, and the backup's own file was left behind.

**Fix.** The commit of a promotion names the successor as the exporter. The former owner keeps the instant meanwhile, and the successor takes the file with the layers.

**Test.** `backups/promotion_gives_up_an_open_backup.py`.

**Cost.** None. A reader that is connected at that moment gets an error, and must connect again, as after a restart.
