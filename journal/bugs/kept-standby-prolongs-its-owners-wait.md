# Removing a standby no longer ended its owner's wait

Date: 2027-01-09. Found by: the acceptance tests, before any release had the bug. Status: fixed.

## How it showed

An owner read its last writes back over a slow link, and advised `standby remove`. After that command it went on reading, and the disk stayed down.

## Cause

The wait ended only because the standby was deleted, which closed its connection. Since a copy goes only while a sound one survives, that standby is kept, and it went on lending.

## Fix

A standby stops lending when it learns that it has been removed, whether it is kept or not. The owner then asks for another roll call, as it did before.
Cancelling the read at the owner was rejected, because a write that is under way on a blocking thread could land after the owner has begun to serve.
A standby's agent of version 10 goes on lending until the read ends or its copy is deleted.

## Tests

`reverted_devices::an_owner_that_is_slow_to_take_its_writes_back_says_how_to_end_the_wait` in lab/acceptance.

## Cost

Nothing. The owner stops reading from a removed standby, as it did before.
