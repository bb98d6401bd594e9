# A clone that was made with its original's memory took the name

Date: 2027-01-06. Finding: review 730. Status: fixed. Found by a tester of the fix of [review 695](review-695-container-restarts-with-a-new-address.md), in session 4.

## How it showed

The agent of such a clone was restarted with another address and another network card, while the original was cut off. Both confirmed writes. The story imitates the clone on one kernel, and no real VM was cloned.

## Cause

The clone has its original's boot id, and its data directory has the same device and inode. It therefore seemed to hold the original's lock, and that counted for more than the cards.

## Fix

The lock now stands in only for the address. A host that has network cards must still have one of them. A host that has none cannot be told from such a clone, which is a part of [review 696](review-696-identical-clone.md).

## Test

`a_clone_of_a_running_machine_is_turned_away_although_it_has_the_same_lock` in the controller's API tests, which was seen to fail without the fix.

## Cost

A host that loses all of its cards without a reboot is turned away when its agent restarts, as it would be after a reboot.
