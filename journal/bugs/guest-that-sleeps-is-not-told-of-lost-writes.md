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

## Cost and remainder

A boot needs a second reset if its firmware leaves the disk alone, and the guest before it had unflushed writes and no error yet. Each write counts one atomic addition, whose cost was not measured.
At first, writes from before the connection counted as unflushed. A data disk then gave errors after a reboot if its agent had restarted or its guest had migrated, which `data_disk_gives_errors_after_its_reboot.py` showed. That part was taken out.

These guests are still served after a loss, and `woken_guest_is_served_after_a_loss.py` shows the first three:

- One that has had any error before it sleeps, even for another program's read.
- One that wakes, reads the first sector, and then reads its lost block.
- One that is migrated while it is asleep, and so has no ring that could carry a mark.
- One that wakes and reads the first sector, if its unflushed writes are from before its agent's restart or its migration.

## Tests

`a_guest_that_resets_its_device_is_told_of_a_loss_unless_it_boots_or_had_flushed`, `a_reset_on_one_connection_is_a_boot_only_with_another_driver_or_no_unflushed_write` and `a_loss_follows_a_guest_that_has_woken_and_has_made_no_request_since` are in `vhost`.
