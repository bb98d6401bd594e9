# An adoption whose guest outwrote the copy never ended, and raised no alert

Date: 2027-01-05. Finding: review 102. Status: fixed. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

`vm show` gave a percentage for ever. Only the documents said that the guest had to be slowed.

## Cause

QEMU copies in the background, because its synchronous mode [can crash it](new-abandoned-copy-crashes-qemu.md). Nothing judged that copy by its progress.

## Fix

The service keeps the least that the copy has had left. If that has not fallen for a minute, its progress says so and what to do, and `vm_stuck` fires. The copy goes on, and the guest is safe on its original meanwhile.
Tidewater does not slow the guest itself, because a service that died would leave that limit in place.

## Test

`a_copy_that_comes_no_closer_to_its_end_says_so` in `crates/libvirt`, and `an_adoption_that_does_not_catch_up_raises_an_alert` in the controller's API tests, which was seen to fail without the alert.
The scenario of the same name has real libvirt.

## Cost

None.
