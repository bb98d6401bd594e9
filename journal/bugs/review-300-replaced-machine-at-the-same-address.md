# A machine that was replaced at its own address took its name back

Date: 2027-01-06. Finding: review 300. Status: fixed.
Found by reading, when [controller 4](controller-4-replaced-machine-acts-as-host.md) was fixed, and reproduced in session 3.

## How it showed

A new machine had the name and the address of a dead one. The old one was powered on while the new one was cut off from the controller, and got the name. The new one's agent
stopped when it was next heard, so its guests lost their disks.

## Cause

A former data directory may return to the registered machine, as when its drive is mounted again. Only the address said which machine that was.

## Fix

An agent reports a hash of `/etc/machine-id`, and the host's entry stores it. A former directory gets the name back only if that is the same too.

Two machines that share their address and their machine id, or that have none, still look like one whose drive was mounted again. That needs an image that was cloned with its id,
and was [review 435](review-435-cloned-machine-takes-its-name-back.md).

## Test

`only_the_registered_machine_gets_a_former_directory_in_at_the_registered_address` in the controller's API tests. It and the story were seen to fail without the fix.

## Cost

A report and a host's entry each gain an optional field, which is not stored while the cluster has version 8. A machine that gets a new id at each boot, and has once booted without its data drive,
is refused until an operator deletes the file `id`, as the error says.
