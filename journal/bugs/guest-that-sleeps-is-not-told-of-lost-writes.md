# A guest that slept was not told of its lost writes

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

A Linux guest on vhost-user lost an unflushed write in its owner's power cut. It then suspended to RAM and woke. Its next flush succeeded.

## Cause

A guest resets its device when it sleeps, and QEMU then drops the inflight region. The agent took every new region for a reboot.

## The first fixes

The agent keeps the guest's write session with its run, in `runs.json`, until the guest has stopped with all its writes durable or has had an error. After a reset the guest still relies on that session.

At first a read of the first sector counted as a boot, since firmware and kernels begin with one. But a guest that wakes may read it too, which the story's variant `reads-first` showed. Now the reliance ends only in these cases:

- A driver starts the device with other features than the one before. A guest that wakes has its old driver, whereas firmware and kernel take turns in a boot.
- The first request reads the first sector, and a flush had covered every write on this connection.

Any other guest that begins with the first sector may read, and gets errors from its first write, flush or pause on. Failing its first read would keep firmware from finding a disk to boot from.
A guest that has woken is bound as its rings start, so the loss also follows it in a migration before its first request.

Those guesses let a woken guest through if it had had any error, or read the first sector and then its lost block. They also missed the boot of a guest whose firmware leaves a data disk alone. Both came from judging each disk by itself.
Now a change of driver on one disk is a boot for all the disks of that hypervisor. And once a kernel has followed firmware on any of them, the next boot is sure to show there, so nothing else ends the reliance.
Firmware is known by not accepting indirect descriptors. While firmware still has the disk the guesses apply, since a reset would then bring the same driver again.

Independent testing found two regressions in that. A guest that was reset while its agent was down never booted again, because the new agent had seen no kernel before the firmware. And a disk that was plugged in anew kept its errors.
So firmware now counts as a boot whenever a kernel is known to have followed it, and a new device relies on nothing. `guest_reset_without_its_agent_never_boots.py` and `replugged_disk_gives_errors.py` show both.

The guesses remained for a guest whose firmware opens no disk, and for one that had migrated, and each let a woken guest through. A third case was found by reading: memory that had been refused as outdated was served once it had slept, since no write session had ended.

## The fix

Only firmware or a new device ends a guest's errors, whatever has caused them. Firmware is known by the features that SeaBIOS and OVMF accept (`vhost/firmware.rs`), so the agent needs no memory of earlier drivers. The count of unflushed writes, the guess from the first sector, and the rule that an error ends the reliance are all deleted.

A guest that migrates asleep has no ring for a mark. So the disk's record has the oldest session that its holder's guest may rely on, and a successor that finds no mark takes that over. The holder's host raises it, and needs to only after a loss.
Sending it at the handover was rejected, because a silent source would then count as a yes. As it is, a late word only refuses a sound guest.

## Cost and remainder

[A VM whose firmware opens no disk](../limits.md#waking-looks-like-booting) needs a new hypervisor after a loss, even if it had flushed everything. Writes no longer count an atomic addition.
Until `upgrade finish` the record has no such word, so a guest that migrates asleep is refused if its disk has ever had a loss.
A refusal without a loss, as of outdated memory, reaches the record a moment later. It does not follow a sleeping guest whose host has been cut off from the controllers since.

## Tests

`only_firmware_ends_the_errors_of_a_guest_that_has_reset_its_device` is in `vhost`, and `a_guest_that_migrates_asleep_takes_its_reliance_along` in `ownership`.
`woken_guest_is_served_after_a_loss.py` runs Linux on SeaBIOS, and `sleeping_guest_migrates.py` a scripted guest. The first does not require that the power cut has really lost the write, since the guest must get errors either way.
