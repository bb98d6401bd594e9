# On a full file system without `fallocate`, acknowledged writes wedged a tracked disk

Date: 2027-01-05. Finding: suspicions 10. Status: fixed.

## How it showed

A sparse image was imported from ext3 and given a standby. About 2 MiB more were acknowledged than fit. Flushes then failed, a move never ended, and the copy could not be opened again.
Found by the review of 7da652d4.

## Cause

`Image::allocate` took "unsupported" for room that had been secured.

## Fix

Where blocks cannot be allocated, a tracked write first writes the bytes that are there already (`Image::allocate_by_writing`). That changes no content, so it needs no
intent. It waits for staged writes to the same bytes.

NFS 3 also reports every hole as data. A sparse image that shows no hole when it is opened is therefore never taken to have its blocks. Each tracked write reads
them, and writes them back if any sector is zeroes. A trim on a file system that cannot punch holes no longer writes over what is zeroes already.

## Test

`without_fallocate_only_the_writes_that_fit_are_acknowledged` in `crates/volume/tests/full_file_systems.rs` failed without the fix.
`full_volume_without_fallocate_wedges_disk.py` passes. Both use ext3. Nothing was run on NFS.

## Cost

Without `fallocate`, a tracked write into a hole is written twice. On NFS 3 every tracked write to a sparse image also waits for a read, and a disk makes those one at a time.
