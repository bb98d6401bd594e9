# A reverted image was called missing

Date: 2027-01-05. Finding: promises 15. Status: fixed.

Found by the review of 7da652d4.

## How it showed

A second after the revert of an imported image had been noticed, `copy_quarantined` ended. `copy_missing` and `disk show` then said that the copy's directory was gone, and gave a path that
had never been used.

## Cause

A roll call keeps a quarantined owner, and puts a copy that never existed in its place. The alert and `disk show` described that copy.

## Fix

While such an owner stands for a quarantined copy on its host, the alert stays `copy_quarantined`, and `disk show` gives the real reason and no path (`Cluster::is_owner_placeholder`).

## Test

`a_reverted_image_with_no_replica_does_not_serve_even_after_another_restart`, in `lab/acceptance/tests/acceptance/reverted_images.rs`, now looks at the alert and at `disk show` after the roll
call too. It fails on 19d6aebb.

## Cost

None.
