# The command in standby_lost gives an asynchronous standby to a disk that had a sync one

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

The alert ended, and the disk could no longer fail over.

## Cause

The advice ignored the mode, which the registry had stored.

## Fix

One function writes the command for all three alerts that advise a new standby. If the mode is not known, it gives `--sync` and says when to leave that out.

## Test

The story.

## Cost

None.
