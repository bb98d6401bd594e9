# `disk attach` on a provisional record fenced the running guest

Date: 2027-01-05. Finding: suspicions 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a restore, a disk's owner was silent and had been waived. `disk attach` for another host succeeded. When the owner returned, its guest was fenced, and plain exports could write the disk.

## Cause

The restored registry issued a number that the silent owner already had for another host. That is also [the cause of ownership 5](ownership-5-attachment-number-is-issued-twice.md).

## Fix

A provisional record issues no number unless `--force` is given, and a merge of two lists never leaves the disk open. That entry has the details, the cost and the attempts to break it.

## Test

`a_provisional_record_issues_no_number_without_force` in `ownership`, and `lab/defects/ownership/attach_during_waiver_repeats_a_number.py`.

## Cost

A disk with a provisional record gets no new attachment without `--force`. It could not be served in that state either.
