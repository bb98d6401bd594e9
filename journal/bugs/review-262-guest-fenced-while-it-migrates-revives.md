# A guest that was fenced during its migration came back as it arrived

Date: 2027-01-06. Finding: review 262. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A paused VM was on its way to a third host when a second boot took its disk through a leftover attachment. The fenced VM arrived, and overwrote its successor's flushed write.

## Cause

A replaced attachment stayed in [the lineage](review-181-guest-fenced-on-a-later-attachment-revives.md) until the disk was next attached. Here the destination had been attached before the fence.

## Fix

A takeover that leaves a later attachment takes the replaced ones out of the lineage at once.

## Test

`a_guest_that_a_takeover_has_fenced_cannot_arrive_on_a_later_attachment` in `ownership`, which failed without the fix.

## Cost

None is known. A guest that takes a disk over is running, and so has shown where it came from.
