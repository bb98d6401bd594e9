# After a restore, a fenced guest came back by migrating

Date: 2027-01-06. Finding: review 183. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A paused VM was fenced, and its successor wrote. The registry was restored from an older backup, or started empty. The old VM was migrated, and its write replaced the successor's.

## Cause

The copies gave the fence back to the record, but only the record had the lineage. Its range then reached back to the fenced attachment.

## Fix

[The lineage](review-181-guest-fenced-on-a-later-attachment-revives.md) now lists what is allowed, so what it has forgotten is barred. An attachment that a copy shows to have ended counts as fenced.

## Test

`a_restored_record_does_not_let_a_guest_come_from_an_attachment_whose_end_it_has_forgotten` in `ownership/tests/roll_call.rs`.

## Cost

A rightful VM gets errors, and must be booted again, if a restore has forgotten its migration and it has not run since that migration. It had flushed its writes when it stopped.
