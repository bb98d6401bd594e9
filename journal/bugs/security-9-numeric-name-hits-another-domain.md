# A name that is a number was taken for the id of another domain

Date: 2027-01-05. Finding: security 9 and libvirt 17. Status: fixed. Found by the review of 7da652d4.

## How it showed

The service stored another tenant's definition as that of the VM `1`, migrated that tenant's domain, and destroyed it.

## Cause

`virsh --domain` tries its argument as an id first.

## Fix

The one function that runs `virsh` replaces the name after `--domain` with that domain's UUID. The controller refuses a UUID that is malformed, so
that no host can have another one's service take it for an id.

## Test

`virsh::tests::a_name_that_is_a_number_is_not_taken_for_an_id`.

## Cost

A command outside a task or a survey needs one more call of `virsh`.

## Attempts to break it

The code was read again, and no hole was found.
