# An idle VM that has arrived without a controller cannot be paused

Date: 2027-01-06. Finding: review 363. Status: fixed. Found by a tester of the fix of review 260, in session 2.

## How it showed

The controller died during a migration. The VM made no request on its new host, but the agent did not answer the message that stops its queues. The fix of review 260 has caused this, and lists it as a cost.

## Cause

`Session::quiesce` waits for the read that stands for the guest's arrival, and that read waits for the registry.

## Fix

The guest is [not bound until that read has been recorded](review-362-arrival-is-forgotten-at-a-restart.md), and a guest that is not bound has nothing to wait for when it stops.

Merely letting the stop go on would have brought [review 260](review-260-second-boot-migrates-before-the-write.md) back. The rings would have named an attachment that had not read, and a second boot could
have migrated on from there with a clean record.

## Test

`an_arrival_that_is_not_recorded_yet_holds_up_no_stop_and_outlasts_its_server` in `vhost`.

## Cost

See review 362.
