# An operator's word restored memory after the VM had run elsewhere

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

An operator vouched for saved memory. The VM was then moved, booted, stopped and moved back. `virsh restore` accepted the old memory, whose guest overwrote later files.

## Cause

Only a start on that host ended the word, and the word outweighed the stamp.

## Fix

A stamp that is known to be outdated is refused whatever the word says. For memory without a stamp, the word also ends when the VM leaves the host, or arrives by a migration or a restart.

## Test

`an_operators_word_does_not_restore_it_once_it_is_known_to_be_outdated` in `machines/saved_memory.rs`.

## Cost

An operator's word no longer restores memory that is known to be outdated, and must be given again after the VM has moved.
