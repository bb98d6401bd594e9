# No Cinder volume had OpenStack's serial number

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

A guest read `41f559ad-ae-c485a40b` for the volume `41f559ad-ae84-4d4b-8…`, so nothing was found under the usual path in `/dev/disk/by-id`.

## Cause

Every name of over 20 bytes got the end of its disk's id in its serial number.

## Fix

A disk that is named like a volume gets the first 20 characters of its name, which are random already. Existing disks keep their numbers, also through a restore.

## Test

`a_volume_has_the_serial_number_that_openstack_gives_it` among the API's tests.

## Cost

A script that has learnt the old form must expect both.
