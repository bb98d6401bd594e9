# A disk that was deleted just after its host had died was not kept

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

A host lost power, and its disk was deleted with `--force` within 5 s. If the controller restarted, or the host was back within those 5 s, the image was deleted.

## Cause

The deletion discarded the copy, and the leader took that back only if it later saw the host as down.

## Fix

The order is reversed. The owner's host is asked to report, and gets 1.2 s. Without its word the deletion itself keeps the copies, and they are released if the same open copy then reports.
Only waiting for the host would not do, because a repeated request finds it up again. A host that stalls for over a second during a deletion raises `copy_kept` for a moment.

## Tests

`a_deletion_keeps_an_owner_that_was_down_for_a_moment`, `a_deletion_keeps_nothing_of_an_owner_that_answers`, and the story `disk_deleted_on_a_dead_host_is_not_kept`.

## Cost

A deletion waits up to 1.2 s for the owner's host. If that is silent, the copies take space until it reports or an operator discards them.
