# A guest that slept was not told of its lost writes

Date: 2027-01-09. Found by independent testing of the clients. Status: partly fixed.

## How it showed

A Linux guest on vhost-user lost an unflushed write in its owner's power cut. It then suspended to RAM and woke. Its next flush succeeded.

## Cause

A guest resets its device when it sleeps, and QEMU then drops the inflight region. The agent took every new region for a reboot.

## Fix

The agent keeps the guest's write session with its run, in `runs.json`, until the guest has stopped with all its writes durable or has had an error. After a reset the guest still relies on that session, unless its first request reads the first sector, as firmware and kernels do when they find a disk.

Failing the first request after every such reset would be exact. But a hard reset of an idle guest is the usual step after a power cut, and its firmware would then find no disk to boot from.

## Cost and remainder

A boot that begins with another request gets errors once, if the guest before it had had none, and needs a second reset.
A guest that wakes and first reads the first sector is still taken for a boot. The story's variant `reads-first` shows that, and is open. By reading, so is one that migrates between its sleep and its next request.

## Tests

`a_guest_that_resets_its_device_is_told_of_a_loss_unless_it_boots_or_had_flushed` is in `vhost`.
