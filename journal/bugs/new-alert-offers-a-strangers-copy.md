# An alert offered a stranger's copy

Date: 2027-01-05. Finding: review 60. Status: fixed. Found in an attempt to break the fixes of security 3 and 4.

## How it showed

A host with no part in a disk posed as a standby that the registry had forgotten. The disk's owner was lost, and the alert's command gave the disk to that host.

## Cause

Only owners had proofs, so a real standby that had been forgotten looked the same.

## Fix

The orders give each replica a keyed hash of its disk, host and id, which it stores in its notes until it wins an epoch. The alert's command names the newest candidate that the record lists, that has a proof, that a proven owner has noted,
or whose host may have come from a lost registry. Any other is still listed, with a warning, and an operator can choose it. If there is no other, the command has `HOST` in place of a name.

## Test

`the_alert_offers_a_forgotten_standby_and_not_a_strangers_copy` in `crates/controller/tests/api/reminders.rs`. It failed with the fix switched off.
The two tests of a claim without a proof in `claims.rs` now leave the copy with its proof as a replica, as a real crash does. They used to spoil its proof, which is a stranger's case. Their assertions are the same.

## Cost

Each new replica writes its notes once. Orders have a new field. A host that once had a replica of the disk can still use that proof.
