# A restore during an import swallows the operator's file

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The registry was lost during `disk import --move`. There was then no disk and no alert, and the file was not given back.

## Cause

A record is made again only for a copy with a position, and a copy without a record is never deleted.

## Fix

A first copy that has asked for its first epoch in vain, and is in no doubt, has served nobody. Its host is told to delete it, which gives the file back. One that is in doubt gets a record, so that it is listed.
A copy whose agent has died between making it and asking for that epoch is still overlooked.

## Tests

The story is `restore_during_an_import_swallows_the_operators_file`.

## Cost

An import that a restore interrupts must be repeated.
