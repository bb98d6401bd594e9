# A drive that refused writes for a moment cost a promoted standby its common point

Date: 2027-01-06. Finding: review 432. Status: fixed. Found by a developer who was checking the fault tests of session 2, in session 3.

## How it showed

One disk of a protected VM had been handed to its standby, whose drive then refused writes for three seconds. When the other disk's owner died, `vm recover` found no common point.

## Cause

An owner gave its pins up after any error in saving an old block, so that no guest's write would fail for their sake. The fix of [review 380](review-380-refused-writes-cost-the-common-point.md) covered only standbys.

## Fix

After an error the owner writes and syncs a scratch file. If the drive refuses that too, the guest's write fails and the pins stay. Otherwise the owner tries once more, and only a second error costs the pins.
So a fault of the pins' own files still cannot stop a guest.

## Test

`an_owner_keeps_its_cut_while_its_drive_refuses_writes` and `one_error_does_not_cost_an_owner_its_cut` in `lab/simulation/tests/promoted_pins.rs`. They and the story were seen to fail without the fix.
`an_undo_file_that_alone_refuses_writes_does_not_stop_a_guest` guards the other side.

## Cost

While such a drive refuses new data, a guest's write that needs an old block saved fails, even if the image's own sectors would have taken it.
