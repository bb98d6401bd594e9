# Saved memory was resumed over a disk that had gone back in time

Date: 2027-01-05. Finding: libvirt 8. Status: fixed. Found by the review of 7da652d4.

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

## Attempts to break it

A note that named another host was passed over, so that a guest could be saved just after a migration. But it also names another host once the VM has run elsewhere. A VM that had saved its memory, was failed over,
wrote on its new host and was then given back by hand resumed the old memory over the changed disk. The verdict on a migration now moves the note, and a restore needs the noted host and attachment. An entry that
is made anew for a domain with saved memory keeps the notes of the absent one. Three more tests in `machines::saved_memory` cover this, and the two that expect a refusal fail without the mend.

A guest that already gets errors after its owner's power cut does not get rid of them by being saved and restored, although the hook admits it. On vhost-user its rings keep their mark, and on NBD QEMU 10
refuses the save, because its last flush fails. The two scenarios `failovers::a_guest_on_*_keeps_its_errors_when_it_is_saved_and_restored` show that.
