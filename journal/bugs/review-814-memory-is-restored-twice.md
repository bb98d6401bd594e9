# Memory is restored a second time after its VM has left and come back

Date: 2027-01-06. Finding: review 814. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says.

Found by a tester of the fix of review 780, in session 4.

## How it showed

A VM was saved on ash, was restored paused, and migrated to birch. It was resumed, wrote, and migrated back. The same memory was then restored again, and its guest wrote version 8 of its files over version 55. docs/libvirt.md says that it is refused or gets only errors.

## Cause

The memory names the attachment on ash, which the migration has made a source in the disk's lineage. The fix of review 645 bars the sources only at a boot, and there was none.

## What might fix it

No fix has been tried, because it was found at the end of the last session. A source could be barred once the guest that came from it has written through its new attachment.
