# A guest without its disks ran on while no controller answered

Date: 2027-01-10. Status: fixed. Found by reading.

## How it showed

After a plain `virsh migrate` whose last reply was lost, the guest on the destination ran beside the one on the source for as long as the controllers were away. It wrote nothing, but it answered on the network.

## Cause

The service learned of an arrival only from its orders, and had a controller confirm them before it paused anything. Orders that are merely old must not pause a guest that has since been given its disks.

## Fix

The hook notes each arrival on its host, with the successors' attachments. While no controller answers, the service reads one sector through the export `trial/DISK/ATTACHMENT` of the disk's own socket.
The agent makes that read in the attachment's name, so it fares as the guest's own would: the owner answers only once it enforces the handover. No answer within a second pauses the guest, and an answer resumes it.

The agent's record would not have done. It is as old as the service's orders if the whole host is cut off from the controllers, while an owner elsewhere may serve the guest.

If the agent is down as well, or is an older one, nothing on the host can know, and the guest is left alone until the agent or a controller is back.

## Test

`a_guest_without_its_disks_is_paused_although_no_controller_answers` and `a_guest_that_has_got_its_disks_runs_although_no_controller_has_told_its_service`, in the acceptance tests of machines.

## Cost

A guest that has migrated soundly just as the controllers failed is now paused until its handover, where it used to run and wait for its disks.
