# A move from a hung drive gives up

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

A move that began after its source's drive had hung failed "without contact", although both hosts were up.

## Cause

No stream can open from a hung drive, so nothing showed contact.

## Fix

The time for which the source reports that drive as hung does not count towards `--give-up`.

## Test

The story of the same name.

## Cost

Nothing.
