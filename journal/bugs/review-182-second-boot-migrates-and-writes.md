# A known second boot became the writer by migrating

Date: 2027-01-06. Finding: review 182. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A second boot had read a block that the real VM then overwrote. It was migrated to a third host, where its first write took the disk.

## Cause

The mark of a second boot stayed on its old attachment, and the lineage admitted every attachment in its range.

## Fix

No guest may come from an attachment that is marked as a second boot, whether it is live or has ended. This is part of [the lineage's new form](review-181-guest-fenced-on-a-later-attachment-revives.md).

## Test

The last case of `a_guest_that_was_stopped_on_a_later_attachment_than_the_writers_cannot_come_back` in `ownership/tests/attachments.rs`.

## Cost

A second boot that is migrated gets errors for its reads too.
