# A failover boots an old definition of a domain whose XML is too long to be stored

Date: 2027-01-09. Status: fixed. Found by independent testing of the clients.

## How it showed

A domain grew beyond 128 KiB, and was given another disk. A failover booted it from the disk that it had given up.

## Cause

The registry refused the new definition, and kept the one before as if it were current.

## Fix

A definition that is too long takes the stored one away, so a failover leaves the VM to its operator. So does a boot with a disk that the registry did not know of, until the service has stored that definition.

## Test

`a_definition_that_is_too_long_to_be_stored_outdates_the_one_before` in `machines/restarts.rs`.

## Cost

A VM whose definition is too long, or not yet stored, is not restarted by a failover.
