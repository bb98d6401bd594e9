# A reboot in a relocation disowns the whole old image

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

The destination hung just after the commit, the host rebooted, and that drive was retired. The alert knew of no copy, although the old drive had every write.

## Cause

The commit erased the old identity, so only the running agent could give it back.

## Fix

The commit renames it to `departed`, which goes before the new directory is opened. A directory with that file is the copy if no drive has another, and none is missing.

## Test

The story of the same name.

## Cost

Nothing.
