# A large trim stalled its guest while the owner saved old blocks for a backup

Date: 2027-01-08. Finding 4. Status: fixed. It is the rest of review 270, whose fix reached two of the places that save old blocks.

## How it showed

An owner served a backup of a full disk of 1 GiB, on a drive that takes 10 ms for a request. A trim of the disk, some writes elsewhere and a flush waited until all the old data had been copied aside.

## Options

Giving up the snapshot at any large trim, as a stream does, would let a weekly `fstrim` end a backup on a drive that could have saved the data in a second.
Saving ahead in steps with no limit, as for pins, frees the other requests, but the trim itself would still hang for minutes.

## Fix

Every trim first saves its own data in steps, between which other writes go on. If that is not done in 5 s, the snapshot is given up, and its reads fail. This covers backups and copies of templates.
The timer can only fail a backup, and cannot make one wrong. A standby's readers are left as they were, because its guest does not wait for its folding until the journal is full.

## Test

`a_trim_that_would_wait_too_long_gives_up_an_owners_snapshot` in `lab/simulation/tests/backups.rs`.
