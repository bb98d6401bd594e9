# A disk could be attached while its VM was still being recovered

Date: 2027-01-05. Finding: new. Status: fixed.
Found by its fixer, by reading, in session 1.

## How it showed

One disk of a `vm recover` was made and attached, and the other then failed. An attached disk is not deleted, so a partial VM was left. This was suspected by reading, and the test showed the attachment.

## Cause

A disk could be attached as soon as it was made itself.

## Fix

No disk of a recovery is attached while another has yet to be made. They are listed meanwhile, as any disk is while it is being created.

## Test

`a_recovery_that_fails_after_its_request_has_gone_leaves_no_disk` in `controller/tests/api/protected_vms.rs` now also tries to attach the finished disk. That failed without the fix.

## Cost

A VM cannot start on its first disks while the last is being copied.
