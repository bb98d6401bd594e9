# The advised move cannot rescue a disk whose directory was deleted

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

The move that `copy_error` advises never sent a byte.

## Cause

Its logs are new files in that directory.

## Fix

An owner that finds its image deleted makes the directory again.

## Test

The story of the same name.

## Cost

Nothing.
