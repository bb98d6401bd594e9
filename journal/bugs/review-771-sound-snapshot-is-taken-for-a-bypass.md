# A sound snapshot just after a migration marked its disk as bypassed

Date: 2027-01-06. Finding: review 771. Status: fixed. Found by a tester of the fix of review 486, in session 4. That fix had caused it.

## How it showed

A script waited until the stored definition named the new host's export, and then took an external snapshot. Both definitions were on the overlay, but the disk got a note that it lacked
the guest's writes. The note stayed after the next boot, and the hook refuses a domain that names such a disk. No write was lost.

## Cause

The watch of [review 486](libvirt-486-snapshot-just-after-migration.md) ended only when the service saw both definitions on the same export, and the snapshot came before it had looked.

## Fix

The watch also ends, and the note is removed, when both definitions name the same file or device.

## Test

`adoption::tests::a_snapshot_that_the_stored_definition_has_too_bypasses_no_renamed_export`.

## Cost

None. If the guest stops before the service has looked, the note stays as in any other case of doubt, because the hook cannot ask libvirt for the stored definition.
