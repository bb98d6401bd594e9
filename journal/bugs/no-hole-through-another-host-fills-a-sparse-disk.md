# `NO_HOLE` through another host filled a sparse disk

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

## How it showed

A client zeroed an empty sparse disk through `follow/DISK`, on a host with no part in it. The image took its whole size.

## Cause

A host without a copy or an attachment took every disk for thin.

## Fix

A following export asks the record that it has fetched.

## Tests

`no_hole_through_another_host_fills_a_sparse_disk.py` is played by `scripts/test`.

## Cost

Nothing. The export had already fetched that record.
