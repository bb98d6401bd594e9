# Any host could plant two records that kept other hosts' disks down

Date: 2027-01-05. Finding: security 5. Status: fixed. Found by the review of 7da652d4.

## How it showed

Two invented disks with paths of 600 kB made the transaction that settled them too large, together with 40 other disks (`lab/defects/security/host_wedges_roll_calls.py`).

## Cause

Reported paths were stored at any length, and settlements shared a transaction by their number alone.

## Fix

A path of more than 4,096 bytes is dropped from a report, and errors are cut to that length. Settlements share a transaction only as far as they fit, which also covers records
that are large already.

## Test

`a_path_that_no_file_can_have_is_not_stored` and `records_that_are_too_large_for_one_transaction_are_settled_apart` in `crates/controller/tests/api/hostile.rs`.

## Cost

None.

## Attempts to break it

The script was run again, and the bounds were read. Nothing was found.
