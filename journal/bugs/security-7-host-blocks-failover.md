# Any host could make another disk's future standby unable to take over

Date: 2027-01-05. Finding: security 7. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host had a copy listed under the id of the standby that a promotion was to make. The real standby's requests were then refused (`lab/defects/security/host_blocks_other_disks_failover.py`).

## Cause

The ids that a move reserves, for its successor and for a queued destination, did not count as taken.

## Fix

A roll call disregards a copy whose id the record has reserved for another host. Likewise, a copy that is listed only on its host's word no longer clears the lag and the
high-water mark that the leader keeps under that id for another disk.

## Test

`a_stranger_cannot_take_the_id_of_a_copy_that_a_move_has_yet_to_make` in `crates/ownership/tests/roll_call.rs`.

## Cost

None.

## Attempts to break it

A stranger could still use the id of an owner that the registry had forgotten, while that owner's host was waived. The stranger's copy was listed, and the true owner was disregarded when it
returned, so it neither got the disk nor was kept. A copy that was only found now gives up its id to one that has a proof. The test is
`a_stranger_cannot_hide_a_silent_owner_by_using_the_id_of_its_copy` in `crates/ownership/tests/roll_call.rs`.
