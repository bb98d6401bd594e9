# A thick volume type gave thin disks

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

A volume of a type with `provisioning:type=thick` became available, with no space set aside.

## Cause

Only the specs in Tidewater's own scope were checked.

## Fix

That spec is refused, like any other that is not enforced.

## Test

The story.

## Cost

None.
