# A thick disk loses its space in a restart

Date: 2027-01-09. Found by: independent testing of storage. Status: fixed.

## How it showed

After a kill, recovery replayed a trim as a hole. The drive was full, so the guest got ENOSPC there.

## Cause

The image was told that it was thick only once the record had arrived.

## Fix

The copy reads its notes before it recovers anything.

## Test

`a_thick_copy_frees_nothing_before_it_has_seen_its_record` in `crates/volume/tests/full_file_systems.rs`.

## Cost

Nothing.
