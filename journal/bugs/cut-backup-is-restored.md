# examples/qcow2-backup restores a file that was cut short with zeroes for its data, and builds on it

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

`restore` exited 0 with half the blocks wrong.

## Cause

QEMU reads zeroes past a file's end, and the script only checked that the files exist.

## Fix

Each file gets a SHA-256, which both commands check for the whole chain. Sizes alone would miss a copy that had been preallocated. A file without one must pass `qemu-img check`, and hold every extent that its tables name.
`take` begins a new chain after any damage, and puts aside a `latest` that a copy has made a directory.

## Test

The story.

## Cost

Each `take` reads its chain once, before it opens the backup.
