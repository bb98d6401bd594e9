# A truncated owner passes for sound

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

Another program cut an owner's image short. No alert fired, and the disk's last sound copy expired.

## Cause

Only replicas had their length checked.

## Fix

Every look at a copy checks it, and fails the image. Until the next look, at most 5 s later, the guest still reads zeroes there, as it reads [any other silent damage](../checksums.md).

## Test

The story of the same name.

## Cost

Nothing.
