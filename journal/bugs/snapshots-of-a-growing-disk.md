# Snapshots of a growing disk stopped its standby

Date: 2027-01-10. Status: fixed.

## How it showed

A disk that grew after each snapshot could store no more than about 248. Found by a model, testing limits.

## Cause

The list of layers has 8 KiB, and each id took 17 bytes as text.

## Fix

A list of over 128 layers stores snapshots' ids in 8 bytes.

## Test

`a_large_disk_that_grows_after_each_of_the_most_snapshots_keeps_them_all` in `lab/simulation/tests/snapshots/main.rs`, and `the_longest_list_fits_its_file` in `volume/history/list.rs`.

## Cost

Such a list needs file format 8, so the fix works only after `upgrade finish`.
