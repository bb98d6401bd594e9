# A guest that slept was not told of its lost writes

Date: 2027-01-09. Found by independent testing of the clients. Status: partly fixed.

## How it showed

A Linux guest on vhost-user lost an unflushed write in its owner's power cut. It then suspended to RAM and woke. Its next flush succeeded.

## Cause

A guest resets its device when it sleeps, and QEMU then drops the inflight region. The agent took every new region for a reboot.

## Fix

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

## Cost and remainder

After a loss, `kexec` no longer ends the errors, and a reset that the agent has missed entirely must be repeated. Each write counts one atomic addition, whose cost was not measured.
At first, writes from before the connection counted as unflushed. A data disk then gave errors after a reboot if its agent had restarted or its guest had migrated, which `data_disk_gives_errors_after_its_reboot.py` showed. That part was taken out.

The guesses remain for two kinds of guest.

- **Its firmware opens none of its vhost-user disks.** Waking and booting then both reset the device and start the same driver, and a woken guest may make any request that a boot makes.
  So any rule gives both the same answer, and either serves a woken guest or fails a boot. Only having no unflushed writes would avoid the choice, by a sync for every write or by keeping them for replay. Neither was tried.
- **It has migrated since its boot, or has booted under an earlier release.** The agent has not seen its firmware. If it migrates while asleep, it also has no ring that could carry a mark. Passing both facts on with the handover was not tried.

## Tests

`a_guest_that_resets_its_device_is_told_of_a_loss_unless_it_boots_or_had_flushed`, `a_reset_on_one_connection_is_a_boot_only_with_another_driver_or_no_unflushed_write` and `a_loss_follows_a_guest_that_has_woken_and_has_made_no_request_since` are in `vhost`.
`a_boot_on_one_disk_ends_the_reliance_on_another_unless_that_has_begun_anew` is in `ownership`.

The stories run Linux on SeaBIOS. They are `woken_guest_is_served_after_a_loss.py`, whose variants `no-firmware` and `migrates` are expected to fail, and `data_disk_gives_errors_after_its_reboot.py`, whose variant `unflushed` is.
The first, like `guest_that_sleeps_is_not_told_of_lost_writes.py`, no longer requires that the power cut has really lost the write. That failed now and then, and the guest must get errors either way.
