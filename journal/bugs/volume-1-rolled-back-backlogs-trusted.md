# Backlogs that were rolled back under an imported image were trusted

Date: 2027-01-05. Finding: volume 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

A replica was down, and `--data` was put back while the imported image stayed current. The replica's stream resumed, and a handoff then lost every write since.

## Cause

The old intent log did not list the writes that the image had had since, and only an image that was behind its state was looked for.

## Fix

An image that has [parted from its logs](volume-4-rolled-back-log-replayed-over-newer-image.md) has no backlogs, so its replicas are compared by hash. A directory
that was put back from a copy now loses its backlogs whatever its image is. So does an image that refuses the sync counter, after a power cut.

One case is left. The rollback of a device is not noticed here if the image has not been synced since the snapshot, which lasts about two seconds after a write.

## Test

The tests of volume 4 also check that no backlog is left.

## Cost

Replicas are compared by hash, and the next backup is a full one, in each of those cases.

## Attempts to break it

The case that is left was reproduced, and has since been fixed as [review 40](review-40-rollback-before-the-counter-rises.md). The guest can read such a write and flush it, and a promotion then loses it. To close it, every power cut
would have to cost an imported image its backlogs, or every batch would have to raise the counter.
