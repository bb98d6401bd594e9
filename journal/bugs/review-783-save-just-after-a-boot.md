# Memory that was saved just after a boot was refused

Date: 2027-01-09. Status: partly fixed. Found by an earlier tester, as review 783.

## How it showed

`virsh "start --paused; managedsave"` saved memory without a stamp.

## Cause

Only the service stamped a boot, up to a second later.

## The attempt

The hook's `started` call asked a controller for the runs, and started a `virsh metadata` in the background, which was to wait inside libvirt until the start had ended.
With that, `save_just_after_an_offline_migration_is_refused.py` passed in one of two runs. The hook cannot wait for its command, because libvirt waits for the hook, so a save can still come first.

## Fix

The `started` call only notes the runs in a file. If that hypervisor ends in a managed save without them, the hook notes which file that is, and the service has libvirt put the stamp into it. A start that comes before that is told to try again, and the memory is kept.

## Test

The story `save_just_after_an_offline_migration_is_refused.py` starts the VM at once and only once, so it is still expected to fail.

## Cost and remainder

Each boot makes one more request, and waits at most 2 s for it. libvirt does not tell the hook where a plain `virsh save` has put its file, so such memory from a boot's first moment still needs the operator's word.
