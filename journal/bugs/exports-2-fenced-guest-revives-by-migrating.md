# A fenced guest came back to life when it was migrated

Date: 2027-01-05. Finding: exports 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

An idle or paused VM on vhost-user was fenced, and its successor wrote. The old VM was then migrated, and its writes landed over its successor's.

## Cause

Only the guest's memory migrates, and the mark in its rings did not say which attachment it had. A ring that was stopped had no mark at all.

## Fix

Every ring's mark now combines the attachment's number with the write session or, once the guest has flushed and stopped, with a count of the disk's forced starts. The record's *lineage* says from
which attachment on a guest is the disk's present one (`ownership/lineage.rs`). The destination tries each attachment from there to its own, and gives errors if none has the guest's code. A guest whose
last flush is refused has its rings marked as unusable.

| option | why not |
| --- | --- |
| Mark the rings when the source learns of the fence | The source's agent may be dead, or have restarted since the VM was paused. |
| Have `--migrating` name its source | The caller would have to be right, and the option would be new. |
| Accept a guest only from a live attachment | The source of a paused VM is detached long before the rings start. |

## Test

`a_fence_follows_a_guest_that_is_idle_or_paused_or_whose_server_is_dead` in `vhost`, and `a_guest_may_come_only_from_attachments_that_no_other_guest_has_followed` in `ownership`.

## Cost

The record has a new field, which is stored from a disk's next attachment once the cluster has version 9. Until then the rings keep the old marks, which are still read. Memory that is restored after
the disk was detached and attached again now gets errors.

The mark has only 8,191 codes of each kind. A wrong guest is always noticed if its attachment and its session's epoch are each less than 90 from the right ones, and otherwise passes with a chance of 1 in 8,191 for each
attachment in the lineage.

The lineage and the mark have since been changed by [review 181](review-181-guest-fenced-on-a-later-attachment-revives.md) to review 185.

## Attempts to break it

A failover that fenced the writer could leave an abandoned migration's attachment alone. A new guest that booted on it without `--force` did not move the lineage, so the fenced guest could still migrate past it.
Such a fence now moves the lineage as `--force` does. `a_guest_may_come_only_from_attachments_that_no_other_guest_has_followed` has that case, and fails without the change.

A guest that was paused before its disk had a lineage has no mark, and is not told from the disk's present guest until it has run again. That was [`review 53`](review-53-unmarked-guest-revives-by-migrating.md), and
`upgrades/guest_paused_without_lineage_migrates.py` reproduces it. The pause need not come before `upgrade finish`, because a disk gets its lineage only when its attachments next change.
