# A clone took the name of a host that was only cut off

Date: 2027-01-06. Finding: review 560. Status: fixed. Found by a tester of the fix of review 440, in session 3.

## How it showed

A host was cut off from the cluster, and its guest went on writing. A snapshot of the host was booted at another address, got the name, and served the disk. When the host was heard again, its agent stopped. The writes that it had confirmed meanwhile were lost, with no alert.

## Cause

[The fix of review 440](review-440-host-with-a-new-address.md) let a data directory change its address if `/etc/machine-id` was the same. A clone has that file too.

## Fix

The machine's id now covers the permanent addresses of its network cards, which are not on its drives. A directory changes its address only if that id is the same and covers at least one card. The firmware's UUID would serve too, but only root can read it.

A clone at the original's own address still passed for it, until [review 620](review-620-clone-with-a-wildcard-address.md) was fixed.

## Test

`a_machine_that_cannot_be_told_from_its_clone_is_turned_away_at_a_new_address` in the controller's API tests, and both stories, were seen to fail without the fix. `crates/api/tests/machine_id.rs` checks which interfaces count. Those tests and the stories use made-up files in place of `/sys/class/net`, and no real bond or virtual function was tried.

## Cost

A host needs an operator if its address and its cards change at once, or if it changes its address and has no card ([review 561](review-561-container-with-a-new-address.md)). An agent's report has the new field `has_network_card`.
