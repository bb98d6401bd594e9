# Memory was refused if its only disk had been plugged in

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

A domain's only Tidewater disk was plugged in with `--live`. Its saved memory had no stamp, and was refused.

## Cause

The service stamped only the machines that the registry knew, and that knows a machine by its stored definition.

## Fix

It stamps every domain that is not in transit, apart from Nova's.

## Test

The story of this name, which needs the real libvirt.

## Cost

The service stamps the memory of more domains.
