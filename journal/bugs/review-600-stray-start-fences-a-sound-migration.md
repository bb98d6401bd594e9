# A stray start on an abandoned destination fences a sound migration

Date: 2027-01-06. Finding: review 600. Status: fixed on 2027-01-08, by [one process for each attachment](one-process-for-each-attachment.md). What follows is from before that. Found by a tester who read [a change to torture's checker](torture-checker-lacked-new-boots.md), in session 3.

## How it showed

A VM on NBD ran on ash. Its migration to birch had been abandoned, birch was still attached, and the VM was migrating to cedar. A client connected on birch again, and read only the first sector.
The VM went on writing on ash, and then moved. Its first write on cedar was refused, although nothing had been written through birch, or after cedar's first read. That breaks P59.
The disk stays consistent, but the VM loses what it had not written. The story showed it in three runs of three, and its control in none of three. The build from the start of the session has it too.

## Cause

Since [ownership 18b](ownership-18-second-boot-beside-an-idle-guest.md), `note_boot` in the agent counts each later newcomer that is connected as having read. It does so for a new boot on any attachment, not only the writer's.
The mark does not say whose boot caused it, so the next write of the real source bars the newcomer.

## The fix that was undone

In session 4 the registry recorded whose boot it was, and beside which newcomers. One of those counted as having read only once that boot's attachment was the writer. The story passed.

But copies did not store that note, so a restore of the registry forgot it, and two guests wrote ([review 752](review-752-restore-forgets-a-second-boot.md)). It also caused [review 754](review-754-stray-start-bars-a-paused-vm.md).
A corrupt file system is worse than a fenced VM, so the fix was undone, and torture's checker excuses this fence again. A sound fix must store the note with each copy's attachments.

Counting only the writer's boots would be wrong. The VM may have passed through birch without writing, and a boot there could then take the disk and outdate the VM's cache.

## Review 755

Found by a tester of that fix, in session 4. It has the same cause, but the stray start is on the writer's attachment, and the VM is on one in between. The fix that was undone did not cover it.
