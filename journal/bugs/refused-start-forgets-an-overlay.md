# A refused start erased the note of an overlay

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

A guest had synced writes to an overlay, and its start was rightly refused. The next start booted without those writes.

## Cause

libvirt calls the hook `stopped` after a refusal too. XML that named the disk on NBD was taken for a guest that had returned to its disk.

## Fix

Only a domain that has had a hypervisor clears a mark, whether the hook or the service sees it. A leftover watermark is now judged before any refusal, since `stopped` removed that too.

## Test

`a_refused_start_on_nbd_does_not_pass_for_a_guest_that_is_back_on_its_disk` in `hook.rs`.

## Cost

None.
