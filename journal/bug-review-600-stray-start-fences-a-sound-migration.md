# A stray start on an abandoned destination fences a sound migration

Date: 2027-01-06. Finding: review 600. Status: fixed. Found by a tester who read [a change to torture's checker](bug-torture-checker-lacked-new-boots.md), in session 3.

## How it showed

A VM on NBD ran on ash. Its migration to birch had been abandoned, birch was still attached, and the VM was migrating to cedar. A client connected on birch again, and read only the first sector.
The VM went on writing on ash, and then moved. Its first write on cedar was refused, although nothing had been written through birch, or after cedar's first read. That breaks P59.
The disk stays consistent, but the VM loses what it had not written. The story showed it in three runs of three, and its control in none of three. The build from the start of the session has it too.

## Cause

Since [ownership 18b](bug-ownership-18-second-boot-beside-an-idle-guest.md), `note_boot` in the agent counts each later newcomer that is connected as having read. It does so for a new boot on any attachment, not only the writer's.
The mark does not say whose boot caused it, so the next write of the real source bars the newcomer.

## Fix

The owner now has the registry record whose boot it was, and beside which newcomers (`Change::Boot`). One of those counts as having read only once that boot could otherwise write without the registry hearing of it,
which is when its attachment is the writer and no other newcomer has read (`watch_boots` in `ownership/lineage.rs`). For a boot on birch, that is the very change in which birch takes the disk.
For a boot on the writer's attachment with one newcomer it is at once, as before.

Counting only the writer's boots would have been simpler, and wrong. The VM may have passed through birch without writing, and a boot there could then take the disk and outdate the VM's cache.
The note is in the registry and not in an agent's memory, so that it outlasts a restart or a move between the boot and its first write.

## Test

`a_boot_on_a_third_attachment_bars_a_migrated_guest_only_if_it_takes_the_disk` in the acceptance tests was seen to fail without the fix. `a_boot_counts_against_a_later_guest_only_once_it_could_write_unseen` in `ownership` covers the rule.
[Torture's checker](bug-torture-checker-lacked-new-boots.md#the-checker-was-then-tightened) no longer excuses this fence.

## Cost

The record has one more field and one more kind of change, in the unreleased version 9. Until `upgrade finish` the old rule applies. A boot makes one compare-and-swap where it made one for each newcomer.
Copies do not store the note, so a restore of the registry between such a boot and its first write forgets it.
That was [review 752](bug-review-752-restore-forgets-a-second-boot.md). The fix also caused [review 754](bug-review-754-stray-start-bars-a-paused-vm.md).

## What stays open (review 755)

Found by a tester of this fix, in session 4. A boot on the writer's attachment marks a later newcomer at once, since the owner would otherwise let that boot write. If the VM is on an attachment in between and has no connection there,
the newcomer that is marked is its next destination, and the VM's own write then bars that. The disk stays consistent.

No fix has been built. The attachment in between could be marked although it has no guest. But a second boot there could then take the disk without barring a VM that has migrated, which trades lost memory for a corrupt file system.
