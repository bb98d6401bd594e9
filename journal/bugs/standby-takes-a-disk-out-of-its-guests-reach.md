# A standby took a disk out of its guest's reach

Date: 2027-01-09. Found by: a review of the journal's remainders. Status: fixed.

## How it showed

A guest's host could not reach the standby's, and the leader did not hear the living owner. After `standby promote`, the standby took the disk alone, and the guest hung.

## Cause

[Only the owner probed](review-1221-handoffs-that-asked-no-guest.md), and only the leader could call the promotion off, within the standby's 4 s.

## Fix

Before it fences an owner that it still hears, the standby asks the guests' hosts itself. It waits while one that is up does not confirm that it reaches the standby.
A leader that does not name those hosts in 0.5 s is done without, so a guest can still be stranded then. Waiting for it was tried, and kept disks on hung owners.
A leader that runs for only 0.1 s in each second did not bring that about in two runs, which the story's `halting` plays.
A word from the owner would not do, because an owner that is cut off never learns of the promotion.

A silent owner is fenced as quickly as before. One that is heard costs a probe, or 4 s more if it has a guest and takes no connection.

## Test

The story `hosts/unreached_host_gets_the_disk_unprobed.py promote unheard`.
