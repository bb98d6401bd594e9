# A revoked operator got in while many lost revocations were being given back

Date: 2027-01-06. Finding: review 232. Status: fixed. Found by a tester of the fix of review 31, in session 2.

## How it showed

The controller's machine came back from a snapshot that lacked 605 revocations. The host was up and knew of them all, but revoked certificates deleted three disks.

## Cause

A report gives back one revocation, and changes waited for at most 5 s. Only a third had been given back by then.

## Fix

The 5 s count anew from each revocation that is taken back. A dishonest host cannot hold changes up for good, because it can prove only real revocations, and each is taken back once.

## Test

`access::a_change_waits_for_as_long_as_a_host_is_giving_revocations_back` in the controller's API tests. It failed without the fix.

## Cost

After such a rollback, an operator's changes wait until all revocations are back. That took some 25 ms for each in a debug build on a busy machine.
