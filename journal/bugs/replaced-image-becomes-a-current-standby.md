# A replaced image becomes a current standby

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

An older file was renamed over a serving owner's image, and the disk was moved to its standby. That file became the new standby uncompared, and a later failover served it.

## Cause

The former owner vouched for its open image, and its successor took whichever file had the name.

## Fix

An image that has lost its name passes on neither a point nor a checkpoint, so the file is compared by hash.

## Test

The story of the same name.

## Cost

Nothing.
