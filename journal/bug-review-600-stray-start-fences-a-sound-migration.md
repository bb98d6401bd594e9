# A stray start on an abandoned destination fences a sound migration

Date: 2027-01-06. Finding: review 600. Status: open. Found by a tester who read [a change to torture's checker](bug-torture-checker-lacked-new-boots.md), in session 3.

## How it showed

A VM on NBD ran on ash. Its migration to birch had been abandoned, birch was still attached, and the VM was migrating to cedar. A client connected on birch again, and read only the first sector.
The VM went on writing on ash, and then moved. Its first write on cedar was refused, although nothing had been written through birch, or after cedar's first read. That breaks P59.
The disk stays consistent, but the VM loses what it had not written. The story showed it in three runs of three, and its control in none of three. The build from the start of the session has it too.

## Cause

Since [ownership 18b](bug-ownership-18-second-boot-beside-an-idle-guest.md), `note_boot` in the agent counts each later newcomer that is connected as having read. It does so for a new boot on any attachment, not only the writer's.
The mark does not say whose boot caused it, so the next write of the real source bars the newcomer.

## What is left to try

No fix has been built yet. The mark cannot simply be left out, since the VM may have passed through birch without writing, and a boot there could then take the disk and outdate the VM's cache.
It could be put off until that boot's attachment becomes the writer. Torture's checker excuses this fence, and must stop doing so with the fix.
