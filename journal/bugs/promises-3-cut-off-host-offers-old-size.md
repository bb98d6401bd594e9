# A host that was cut off from the controllers served a grown disk at its old size

Date: 2027-01-05. Finding: promises 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

After `disk resize` had exited 0, `nbdcopy` through such a host exited 0 with half of the disk, and without a flushed write.

## Cause

With no controller in reach, a new connection took its size from the host's cached record. The owner stated its true size as the session opened, but that was only checked for being large enough.

## Fix

A new NBD connection whose record may be old asks the owner first, and is told the size that the owner states. If the owner does not answer within 4 s either, the connection is refused.
A hypervisor on vhost-user-blk already waits for the owner before its first request. It is now also told of any larger size that the owner states then.

## Test

`resizing::a_host_that_has_missed_a_resize_never_offers_the_old_size` in `lab/acceptance`, `growth::a_guest_that_boots_on_a_host_which_has_missed_a_resize_sees_the_new_size` in `lab/guests`, and
`lab/defects/hosts/cut_off_host_serves_old_size.py`.

## Cost

While no controller is in reach, opening `follow/` on a host other than the owner's takes one more exchange with the owner. If the owner is out of reach too, the client is refused and must try again.
Before, it was accepted and its requests waited.

## Attempts to break it

`disk resize` exited 0 if the owner fell silent after it had agreed to the size and before it had grown. An owner that is only cut off then went on offering the old size. The command now exits 3 in that case, and says that the
disk will grow once the host is back. The test is `a_resize_is_not_confirmed_if_the_owner_falls_silent_before_it_has_grown` in the controller's API tests.
