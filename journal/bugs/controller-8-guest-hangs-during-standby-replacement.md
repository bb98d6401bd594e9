# A guest hung if the controller died while its sync standby was being replaced

Date: 2027-01-05. Finding: controller 8 and promises 1. Status: fixed.

## How it showed

With every host and both standbys sound, guests got no answer until a controller returned.

## Cause

The old standby lost its stream as soon as the record had retired it. Guests still waited for it, and only a new epoch could release them.

## Fix

A replaced sync standby is retired as *awaited*, and so is an enrolled replacement that is called off. Such a copy keeps its stream and its files. The owner stops waiting
for it when it sees the record, without a controller, because guests also wait for the other copy. The leader dismisses the copy once the owner reports that.

`standby remove` could hang a guest in the same way, so a removed sync standby is awaited too, until the owner has won the epoch that releases its guests.

## Test

`guests_pass_from_a_standby_to_its_replacement_without_another_request_to_a_controller` in `ownership/tests/machine.rs`, and
`a_standby_that_guests_may_wait_for_keeps_its_stream_until_it_is_dismissed` in `record.rs`. For the removal,
`a_removed_standby_keeps_its_stream_while_guests_wait_for_it` in `controller/tests/api/standbys.rs`.

## Cost

The old standby's host is empty one report later. The formats are as for [controller 1](controller-1-in-sync-standby-replaced-after-owner-died.md).

## Attempts to break it

A `standby remove` during an exchange kept only the old standby's stream, although guests waited for the replacement too. Now both are awaited, and neither is dismissed while the owner
names either. This was found by reading. The test is `a_removed_standbys_enrolled_replacement_keeps_its_stream_too` in `controller/tests/api/standbys.rs`.

Guests do need a controller if one of the two copies is lost, as with any sync standby. They also need one if a replacement is called off while the owner's request to mark it is open.
