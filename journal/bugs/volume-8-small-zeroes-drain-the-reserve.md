# One guest's small zeroes used up the reserve of a full XFS

Date: 2027-01-05. Finding: volume 8. Status: fixed.

## How it showed

A guest whose disk shared its blocks with a template zeroed 512 bytes of each. That took the reserve from 21 MiB to 124 KiB, and no disk could then leave the host.
Found by the review of 7da652d4.

## Cause

Every zeroing could spend the reserve to its end. But part of a block is zeroed by writing to it, which needs a new block if that one is shared.

## Fix

The partial blocks at the ends of a zeroing are given their blocks before it is accepted, like any write, whether or not the disk is tracked (`Image::admit_zeroing`).

A trim of whole blocks that cuts a shared extent frees nothing and takes a little metadata. Such a trim is refused once half of the reserve is gone.

## Test

`zeroing_parts_of_shared_blocks_does_not_use_the_reserve_up` in `crates/volume/tests/full_file_systems.rs` failed without the fix. `small_trims_drain_the_reserve.py` passes.

## Cost

On a full host, a zeroing that begins or ends inside a shared block gets `ENOSPC`. Elsewhere a zeroing that is not aligned to 4 KiB takes one or two more system calls.
