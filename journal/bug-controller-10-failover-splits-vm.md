# A failover split a VM although a standby's host had stopped a second before

Date: 2027-01-05. Finding: controller 10. Status: fixed.

## How it showed

One disk was promoted and the other was not, and the guest on the healthy host was fenced. A VM with one disk could be fenced and then refused in the same way.

## Cause

The leader released the promotions on the owner's word, or on a standby's report that was up to 5 s old. A single promotion fenced the guest before its standby was ready.

## Fix

The holds are released only while every standby's host has reported within 0.2 s. A standby that is being promoted reports ten times a second for that. A single promotion
is held too, if there is a guest to fence.

No decision can know of a death after the last report, so a short window is left. The manual now counts the age of that report in it.

## Test

`a_vm_is_not_failed_over_on_the_owners_word_for_a_standby_that_has_stopped` in `controller/tests/api/standbys.rs`.

## Cost

The failover of an attached disk that is alone in its VM takes one more step, of about 0.2 s. The standbys' hosts send more reports while it lasts.
