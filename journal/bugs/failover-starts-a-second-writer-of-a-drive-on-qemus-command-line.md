# A failover starts a second writer of a drive on QEMU's command line

Date: 2027-01-09. Status: fixed. Found by independent testing of the clients.

## How it showed

A domain had a shared file in `<qemu:commandline>`. After a failover, its old guest and its new one both wrote to that file.

## Cause

Only `<devices>` was searched for storage that Tidewater cannot fence.

## Fix

QEMU's options for drives, directories and storage devices count too, unless they are read-only.

## Test

`a_writable_drive_on_qemus_command_line_is_foreign` in `crates/libvirt`.

## Cost

A failover only defines such a domain, and the operator must start it.
