# The example could not restore a chain of more than about 155 backups

Date: 2027-01-06. Finding: review 187. Status: fixed. Found by a tester of the operator's tools, in session 2.

## How it showed

Every `take` exited 0, and `restore` failed with "File name too long". An incremental backup of a disk of 9 TiB also failed.

## Cause

QEMU joins the relative paths of a chain without shortening them. A qcow2 file with clusters of 4 KiB also cannot reach 8 TiB.

## Fix

The script takes a full backup once a chain has 100 files, and gives a larger disk larger clusters. A chain that is too long already has all its data. It can be read again after `qemu-img rebase -u` has given every
hundredth file the absolute path of its backing file.

## Test

`a_chain_starts_anew_before_it_is_too_long_to_restore` in `backups/chains.rs`. The large disk has no test in the suite.

## Cost

Every hundredth backup reads and stores the whole disk.
