# A return and a preparation of one large protected VM never started

Date: 2027-01-05. Finding: suspicions 13. Status: fixed.
Found by the review of 7da652d4.

## How it showed

Every round logged that a transaction of 145 operations was over the limit.

## Cause

Each disk repeated the conditions on its evacuation, its return and its hosts, and a transaction kept the repeats.

## Fix

A transaction holds each condition once. The steps of 24 disks then need about 50 conditions.

## Test

`a_condition_that_is_repeated_counts_once` in `registry/src/transaction.rs`. It failed without the fix.

## Cost

None.
