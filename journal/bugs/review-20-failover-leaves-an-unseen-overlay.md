# A failover started an adopted VM without an overlay that had not been reported

Date: 2027-01-05. Finding: review 20. Status: fixed where a survivor can know of it. The rest is open as review 100. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

An adopted guest got an external snapshot while its host's libvirt service was stopped. The host then failed, and the failover started the VM without all that it had written since.

## Cause

That no bypassed disk had been reported passed for evidence that there was none, although nothing had been watching.

## Fix

The leader notes in the machine's entry that an adopted guest is *unwatched* if its host's agent reports while the libvirt service there is down. The service says so when it stops. A failover leaves such a VM to
an operator, who can overrule that with `vm restart`. The note goes once the service reports again.

## What stays open

libvirt runs no hook for a snapshot, and QEMU tells the NBD server nothing: it flushes, and then sends no more writes, as an idle guest does. So if the host fails or is cut off before its service has reported or
been missed, every survivor has seen exactly what it sees when a host with an idle guest fails. The only rule that is safe in both cases starts no VM on NBD after any failure. That would end the failover that the documents
promise, for every adopted VM until its next boot. The overlay is not deleted, and stays on the failed host. `a_failover_does_not_leave_an_overlay_of_the_last_seconds_behind` shows this case.

That argument was checked in session 4, by tracing an NBD server while QEMU 10 took a snapshot of its export. The server got one flush, and nothing for the writes that followed. A guest that syncs and falls idle sends the same.
The ways around it were considered again, and none was built:

| idea | why it is no fix |
| --- | --- |
| Report the snapshot sooner, or let the agent watch too | The host may be cut off already, and the guest needs nothing from the cluster to write to its overlay. |
| Forbid the snapshot | There is no hook that could refuse it, and `snapshot='no'` in a definition is only a default. It would also end the backups that the documents describe. |
| Make the stored definition follow the snapshot | A failover uses the registry's copy, which a host that is cut off cannot change. So a VM that is defined on NBD has this defect too. |
| Start the VM only if its last request was a write | Most guests end with a flush, so most failovers would wait for an operator. |

## Test

`an_adopted_vm_that_nothing_watched_is_not_started_by_a_failover` in the controller's API tests, which was seen to fail without the fix. The scenario now shares its steps with the new one, and they are unchanged.

## Cost

An adopted VM that has not booted since stays down after a failover if its service was down first, as it is when a host is shut down without an evacuation. The report and the machine's entry each gain a field.
