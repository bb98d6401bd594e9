# The hook advises copying an old overlay over a disk that has run on

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

A guest got an overlay on a host that was cut off, and was then restarted elsewhere. A later start on the first host advised copying that overlay to the disk, which destroyed the newer writes.

## Cause

The mark of the bypass outlasted the removal of its domain unchanged.

## Fix

The removal adds to the mark that the VM has been given to another host. The refusal then advises saving the overlay elsewhere.

## Test

`an_overlay_is_not_to_be_copied_once_its_vm_has_gone_on_without_it` in `crates/libvirt/src/hook.rs`.

## Cost

Nothing.
