# A disk landed on a drive that was called empty

**Found by** independent testing of drives.

**How it showed.** Emptying a drive ended at once while a disk was on its way there, and the disk stayed on that drive.

**Cause.** `is_drive_empty` ignored arriving copies, and a relocation that had begun always went on.

**Fix.** A relocation is called off when its destination is being emptied, and that drive is not empty until the agent has reported so.

**Test.** `lab/defects/drives/disk_lands_on_a_drive_that_was_called_empty.py`.

**Cost.** A relocation that is called off loses its progress, and emptying a drive waits for a report.
