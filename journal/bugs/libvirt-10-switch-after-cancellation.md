# A disk was switched over after its adoption had been cancelled

Date: 2027-01-05. Finding: libvirt 10. Status: fixed. Found by the review of 7da652d4.

## How it showed

`vm adopt --cancel` exited 0 while the guest was on its original. The service then switched the disk, and the documented `disk delete --force` removed the guest's only copy.

## Cause

The cancellation ended the adoption in the registry alone, although only the service knows whether a switch is under way.

## Fix

A cancellation is now a flag in the adoption, which turns its task into `StopAdoption`. The service looks at it once more before it pauses the guest, ends every copy, completes a switch that QEMU has made, and
only then fails the task, with the names of the disks that were switched. The adoption ends with that answer, and the command waits for it. It exits 1 if the adoption completed first.
No disk of an adoption that has not ended can be deleted, unless both the agent and the service of its host are down.

## Test

`a_cancelled_adoption_goes_on_and_keeps_its_disks_until_its_host_has_confirmed_that` in the controller's API tests, and `a_cancellation_completes_and_names_a_switch_that_qemu_has_made` in
`crates/libvirt`. The scenario `adoption::no_disk_is_switched_after_a_cancellation` passes. The API test `a_disk_that_was_switched_over_is_not_overwritten_by_a_later_adoption` plays the
service, and so now confirms its cancellation. Its checks are unchanged. The scenario `a_copy_that_is_broken_and_cancelled_is_made_again_and_keeps_nothing_of_the_first_attempt` used to kill a hung `virsh` after
the cancellation, and then wait for the copy to end. The service now kills that command itself, so the scenario requires the copy to have ended when `--cancel` returns.

## Cost

`--cancel` waits while the host's service is down. A client of the API must poll until the adoption's state is no longer `running`. The machine's entry gains a field, and there is a new task.

## Attempts to break it

The code was read for a cancellation at each step of a switch. None lets the task end before the switch has. But ending a copy early could crash QEMU, which [has its own entry](new-abandoned-copy-crashes-qemu.md).
