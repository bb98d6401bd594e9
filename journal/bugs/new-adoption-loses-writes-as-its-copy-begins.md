# An adoption lost the writes that were made just as its copy began

Date: 2027-01-05. Finding: review 22. Status: fixed. Found by a developer who was working on other fixes.

## How it showed

`vm adopt` exited 0 for a disk with `discard='unmap'`, and the new disk lacked 179 of 1,166 writes. They had gone to unallocated parts of a qcow2 image during the first second of the copy.

## Cause

If the destination can discard, QEMU 10.0.2 zeroes it and copies only the original's allocated parts. It tracks no write until it has listed those. libvirt 11.3 gives the destination the
disk's own `discard` setting, and the test VMs have none. With `qemu-storage-daemon` alone, 53 of 53 such copies differed, in both of its modes. None of 14 did when the writes began after the job had a size.

## Fix

The guest of such a disk is paused from before the copy begins until the job has a size. The pause has the same note as that of a switch, so a service that restarts waits for the size too, and then ends it.
Other versions of QEMU and libvirt were not tried, and may list the allocated parts in other cases too.

## Test

`a_guest_that_was_paused_for_the_start_of_a_copy_runs_only_once_its_writes_are_tracked` in `crates/libvirt`, and the scenario `adoption::a_write_just_as_the_copy_begins_is_not_lost`.

## Cost

One more pause for each such disk, which grows with the image's metadata and can last seconds. It lasts longer if the agent stops just then.
