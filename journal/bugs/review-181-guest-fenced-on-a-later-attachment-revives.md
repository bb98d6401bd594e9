# A guest that was fenced on a migration's destination came back by migrating again

Date: 2027-01-06. Finding: review 181. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A VM migrated and was paused before it had written. `disk attach --force` for its old host fenced it, and a successor wrote there. The fenced VM was migrated once more, and its write replaced the successor's.

## Cause

The lineage was a range, from its first attachment to the guest's own. `--force` kept the old host's attachment, which was older than the fenced one, and a range cannot leave out a number in its middle.

## Fix

The lineage now lists the ended attachments that a guest may come from (`ownership/lineage.rs`). An attachment enters that list only if a later one, which existed in its time, goes on. Every change of a record's
attachments passes through one function that keeps the list. A guest may also come from an older attachment that is still live.

## Test

`a_guest_that_was_stopped_on_a_later_attachment_than_the_writers_cannot_come_back` in `ownership/tests/attachments.rs`. `a_guest_may_come_only_from_attachments_that_no_other_guest_has_followed` has the same
histories as before, and now compares the whole list.

## Cost

The lineage's fields have changed, within the unreleased version 9. A paused VM that is migrated more than 32 times without running gets errors.
