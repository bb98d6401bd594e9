# An unplugged disk was called outdated

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

An adopted disk was unplugged, and another was plugged in at its target. The first was then refused, with the advice to copy the second over it.

## Cause

The domain's note of its adopted disks never lost an entry, so the new disk passed for a block copy.

## Fix

The service takes a disk out of the note once its target has gone. If it was down for both steps, the two cases look the same. So the refusal now says that nothing is to be copied after an unplugging.

## Test

`an_unplugged_disk_is_not_bypassed_by_the_next_one_at_its_target` in `crates/libvirt`.

## Cost

The service rewrites the domain's note after an unplugging.
