# A migrated guest could not write while its new host's libvirt service was down

Date: 2027-01-05. Finding: new. Status: fixed. Found by a developer who was working on other fixes.

## How it showed

After a plain `virsh migrate` that had succeeded, the guest's first write waited for as long as the destination's libvirt service did not report. The source had long said that its domain was gone.

## Cause

[The fix of finding 1](libvirt-1-resumed-source-and-new-guest-both-write.md) lets a guest that has not written wait for the verdict. Only an ordered migration is confirmed by libvirt, so the verdict on any other
needs the destination's report.

## Fix

The request to write shows that the guest runs. It is granted once the source has said that it has no guest, if the verdict on a running destination would be that the machine has arrived.

## Test

`machines::faults::a_guest_that_was_migrated_by_hand_writes_although_its_new_hosts_service_is_down` in `lab/acceptance`.

## Cost

None. The write still waits until the service counts as silent, which takes up to ten seconds.
