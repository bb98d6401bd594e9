# The saved guest of a deleted disk overwrote a new disk of the same name

Date: 2027-01-06. Finding: review 184. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A VM's memory was saved, its disk was deleted, and another was made under that name. The VM was resumed, read the new disk, and overwrote it.

## Cause

The mark in a guest's rings named its attachment and its write session. Both begin at the same numbers for every disk.

## Fix

The mark now includes the disk's id (`vhost/outstanding.rs`).

## Test

`a_guest_does_not_go_on_with_another_disk_of_the_same_name` in `vhost`.

## Cost

The marks have other values, within the unreleased version 9. A ring has room for only 8,191 of them, so another disk's guest still passed with a chance of 1 in 8,191 for each attachment that it could have come from. That was [review 434](review-434-two-disks-share-a-mark.md).
