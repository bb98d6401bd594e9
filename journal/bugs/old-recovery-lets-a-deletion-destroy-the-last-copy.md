# An old recovery lets a deletion destroy the last copy

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A recovery was rehearsed from a standby, which was later promoted and written. When the disk's next owner was lost, `disk delete` destroyed that copy.

## Cause

A copy counted as given up if any disk had ever been recovered from its id.

## Fix

A retired copy names the disk that was recovered from it, and counts as given up only while nothing is known against that disk.

The first fix removed the exception. That left an alert after every recovery that its advice had led to, and two tests said so.

## Test

The story of the same name.

## Cost

The record has one more optional field.
