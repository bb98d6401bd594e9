# Memory that was saved just after a boot was refused

Date: 2027-01-09. Status: open, after a failed attempt. Found by an earlier tester, as review 783.

## How it showed

`virsh "start --paused; managedsave"` saved memory without a stamp.

## Cause

Only the service stamped a boot, up to a second later.

## The attempt

The hook's `started` call asked a controller for the runs, and started a `virsh metadata` in the background, which was to wait inside libvirt until the start had ended.
With that, `save_just_after_an_offline_migration_is_refused.py` passed in one of two runs. The hook cannot wait for its command, because libvirt waits for the hook, so a save can still come first.

It also cost every boot another request, so it was taken out again. The memory is kept, and the operator can vouch for it.
