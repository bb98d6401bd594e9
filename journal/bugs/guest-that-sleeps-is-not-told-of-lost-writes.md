# A guest that slept was not told of its lost writes

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

A Linux guest on vhost-user lost an unflushed write in its owner's power cut. It then suspended to RAM and woke. Its next flush succeeded.

## Cause

A guest resets its device when it sleeps, and QEMU then drops the inflight region. The agent took every new region for a reboot.

## Fix

The agent keeps the guest's write session with its run, in `runs.json`, until the guest has stopped with all its writes durable or has had an error. After a reset the guest still relies on that session.

At first a read of the first sector counted as a boot, since firmware and kernels begin with one. But a guest that wakes may read it too, which the story's variant `reads-first` showed. Now the reliance ends only in these cases:

- A driver starts the device with other features than the one before. A guest that wakes has its old driver, whereas firmware and kernel take turns in a boot.
- The first request reads the first sector, and a flush had covered every write.

Any other guest that begins with the first sector may read, and gets errors from its first write, flush or pause on. Failing its first read would keep firmware from finding a disk to boot from.
A guest that has woken is bound as its rings start, so the loss also follows it in a migration before its first request.

## Cost and remainder

A boot needs a second reset if its firmware leaves the disk alone, and the guest before it had unflushed writes and no error yet. Each write counts one atomic addition, whose cost was not measured.
By reading, a guest that is migrated while it is still asleep is taken for a boot. It has no ring then that could carry a mark.

## Tests

`a_guest_that_resets_its_device_is_told_of_a_loss_unless_it_boots_or_had_flushed` and `a_loss_follows_a_guest_that_has_woken_and_has_made_no_request_since` are in `vhost`.
The first used to demand that a read of the first sector alone lets a guest write, which was this bug. That row now demands an error, and three new rows demand that a boot is served.
