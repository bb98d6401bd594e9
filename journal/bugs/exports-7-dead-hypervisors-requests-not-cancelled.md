# A dead hypervisor's waiting requests kept the next VM out, and landed late

Date: 2027-01-05. Finding: exports 7. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A VM was killed while its writes waited for the disk's limit, or for an owner that was down. The next hypervisor got no answer, the disk could not be detached, and the writes landed afterwards.

## Cause

The vhost-user server waited for its running requests when the connection ended, but never told the device that the guest had gone. While it stopped a ring, it did not watch the socket at all.

## Fix

It hangs the device up when the connection ends, as the NBD server does. While it stops a ring it looks at the socket ten times a second. A cancelled request is not completed and does not mark
the guest's writes as lost, so it stays listed for a hypervisor that reconnects.

## Test

`the_waiting_requests_of_a_hypervisor_that_has_gone_are_cancelled_and_stay_listed` in `vhost`. It was seen to fail with the fix switched off.

## Cost

None.
