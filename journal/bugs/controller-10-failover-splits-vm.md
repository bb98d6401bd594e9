# A failover split a VM although a standby's host had stopped a second before

Date: 2027-01-05. Finding: controller 10. Status: fixed in part. The rest is [review 10](review-10-standbys-win-disks-one-by-one.md). Found by the review of 7da652d4.

## How it showed

One disk was promoted and the other was not, and the guest on the healthy host was fenced. A VM with one disk could be fenced and then refused in the same way.

## Cause

The leader released the promotions on the owner's word, or on a standby's report that was up to 5 s old. A single promotion fenced the guest before its standby was ready.

## Fix

The holds are released only while every standby's host has reported within 0.2 s. The host of a held promotion reports twenty times a second for that. A single promotion
is held too, if there is a guest to fence.

No decision can know of a death after the last report, so a window is left, and it can be longer than the tenth of a second that the manual allows.

## Test

`a_vm_is_not_failed_over_on_the_owners_word_for_a_standby_that_has_stopped` in `controller/tests/api/standbys.rs`.

## Cost

The failover of an attached disk that is alone in its VM takes one more step, of about 0.2 s. The standbys' hosts send more reports while it lasts.

## Attempts to break it

At first only a standby that was in sync reported more often. With async standbys on several hosts, their reports need never fall within 0.2 s of each other, and the failover of a
live host then never ended. Now every host with a held promotion reports often. The test is `a_host_that_is_alive_hands_over_to_asynchronous_standbys_on_many_hosts` in `lab/acceptance`.

The manual had been changed to allow for the age of the report. It has its promise back, and the code does not keep that yet. Each standby wins its disk with a request of its own, and nothing bounds
the time between the first and the last. `upgrades/failover_splits_vm_after_release.py` delays those requests, and splits a VM whose standby's host died a second before any disk changed hands.
No shorter interval can mend that. The standbys' requests would have to be collected, and granted in one transaction.
