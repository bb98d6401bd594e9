# `registry backup` replaces a link, and leaves its target old

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The command exited 0, and the backup on the other storage stayed as it was.

## Cause

Its draft was renamed over the link.

## Fix

It follows a link, and refuses anything but a regular file.

## Test

The story of the same name.

## Cost

Nothing.
