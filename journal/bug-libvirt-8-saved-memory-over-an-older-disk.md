# Saved memory was resumed over a disk that had gone back in time

Date: 2027-01-05. Finding: libvirt 8. Status: fixed.

## How it showed

A VM had saved its memory when `disk force-start --use` started its disk from a standby that was behind. `virsh start` resumed the guest, which read wrong data and went on writing.

## Cause

The hook admitted a restore like a boot.

## Fix

The machine's entry notes each disk's id, epoch and attachment when the guest boots, or when it is first seen running with that disk. A restore is refused unless the disk is the same, is still attached to that host by the
same attachment, and has not been started since from a copy that may lack flushed writes. The write session would have been too strict a test, because a power cut after the save ends it and loses nothing.

## Test

The three tests of `machines::saved_memory` in `lab/acceptance`.

## Cost

Memory is also refused if its disk was detached and nobody wrote it, if it is restored on another host, or if the guest has rebooted itself within one QEMU after a forced start. Without a note, as after the loss of the
registry, only the attachment's host is checked. The request for admission gains `is_restore`, and the machine's entry `found`.
