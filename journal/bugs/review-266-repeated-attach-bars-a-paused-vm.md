# Repeating `disk attach` barred a VM that had arrived paused

Date: 2027-01-06. Finding: review 266. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A paused VM was migrated, and its old host was detached. `disk attach` was run twice for the new host. When the VM was resumed, every request failed.

## Cause

[A plain attach](review-189-detached-guest-revives-past-a-leftover.md) is for a guest that boots. The first counted the VM's old attachment as replaced, and the second barred it.

## Fix

No guest can boot on a socket that has a hypervisor. So while the host reports one, a plain attach that would only bar replaced guests changes nothing (`is_repeated` in `http/disks/attachments.rs`).
The first attach still counts as a replacement, because that hypervisor may be a successor that was started early.

## Test

`a_repeated_attach_does_not_bar_a_guest_that_is_connected` in the controller's API tests.

## Cost

Such an attach waits for a fresh report from the host, which takes up to a second.
