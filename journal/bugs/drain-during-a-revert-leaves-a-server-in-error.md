# A drain during a revert left a server in ERROR

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

Nova migrated a stopped server whose volume was being reverted. It gave up the old attachment, and was refused the new one.

## Cause

Nothing kept the two orders apart.

## Fix

A revert holds its server's migration back, and a migration that has been ordered refuses a revert. A tenant's own resize during a revert is not covered.

## Test

The story.

## Cost

None.
