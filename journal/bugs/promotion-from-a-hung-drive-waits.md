# A promotion from a drive that had just hung first waited for a comparison

Date: 2027-01-10. Found by: an audit of recovery. Status: fixed.

## How it showed

`standby promote` took 14 s when the owner's drive had just frozen, and the guest hung for all that time.

## Cause

The command first has the owner compare the copies. A comparison waits until the owner's staged writes are in its image, and was given up only when the drive was reported as hung.

## Fix

For an operator's promotion the owner gives up by itself, once a staged write has waited for 2 s. `disk verify` and queued promotions go on waiting, since a slow drive must not keep them from ever ending.

## Test

The story of the same name.

## Cost

An operator's promotion from an owner that is this slow is not compared. It was not compared before either, if the comparison took too long.
