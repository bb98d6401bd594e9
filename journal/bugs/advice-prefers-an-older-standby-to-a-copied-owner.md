# An alert calls an older standby newer than an owner whose files were copied

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After `cp -a` of a killed owner's files, `disk_waiting` called a standby the newest copy, although only the owner had the last flushed writes.

## Cause

Such an owner vouches only for what its image is known to have, and the alert went by that alone.

## Fix

The alert says that the owner's copy may be the newest, and leaves the choice of the host to the operator. The first fix only added that sentence to a command which still started the standby.

## Tests

The story is `advice_prefers_an_older_standby_to_a_copied_owner`.

## Cost

The operator must choose the host.
