# A start that is put off or refused deletes the VM's saved memory, and `virsh start` exits 0

Date: 2027-01-06. Finding: review 481. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

A VM with a managed save was started while its agent was down. `virsh start` said that it had started, nothing ran, and the save was gone. A host that booted before the registry had its majority did the same.

## Cause

libvirt 11.3 reports a success when the hook fails in the operation `restore`, and removes the managed save as it does after any restore. The stand-in for `virsh` did not do that.

## Fix

That operation does not fail any more. It returns the XML with the refusal in its metadata, and the operation `prepare`, which libvirt calls next with that XML, fails with it.
A note in a file could have been taken by another start, or left behind.

## Test

`machines::saved_memory::it_outlasts_a_start_that_is_put_off`. The stand-in now treats a failed `restore` as libvirt does.

## Cost

None.
