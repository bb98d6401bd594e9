# A host with a new address was handed out without its member of etcd

Date: 2027-01-09. Found by: a whole run of the tests. Status: fixed.

## How it showed

`a_canary_whose_member_stays_dead_fails_at_every_try` failed once. Its host was called done, although its member of etcd was dead.

## Cause

The host had registered the member's address 30 ms before it was ready, and the seats are located once a second. Its baseline therefore had none. A host waited for the next survey only if it had reported
such an address, and not if it merely listened at one.

## Fix

Both count, as they do in the survey.

## Test

That test, unchanged.

## Cost

Such a host is ready up to a second later.
