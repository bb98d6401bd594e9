# A backup of a truncated standby reads zeroes

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

Another program cut a standby's image short. No alert fired, and a backup read zeroes.

## Cause

An idle copy never had its length checked.

## Fix

It is [that of a truncated owner](truncated-owner-passes-for-sound.md), and leaves the same few seconds.

## Test

The stories of both.

## Cost

Nothing.
