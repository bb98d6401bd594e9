# After a restore, a guest was told that its disk had been deleted

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

The registry was restored from before a disk's creation, and the disk's owner was 15 s late. A guest on another host then got errors until it rebooted.

Five seconds after a restart, a missing record counted as a deletion, even if a host had not reported. A look-up by id now fails only if the deletion is on record, or if every host has reported or been waived and none has a copy. Until then the guest waits.

The test is the story `exports/restore_tells_a_guest_that_its_disk_is_deleted.py`.

## Cost

A guest of a disk with no record waits until every host has reported or been waived.
