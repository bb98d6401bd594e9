# A renewal locked a daemon out of its key

Date: 2027-01-06. Finding: review 718. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

Root renewed an agent's certificate in place, as `certificate_expiry` advises. The command exited 0. The agent kept the old certificate, and did not start after its next restart.

## Cause

A file is replaced by a rename, so the new key belonged to root and had mode 0600.

## Fix

The new file gets the old one's owner and group, and that group's right to read it.

## Test

`a_renewed_key_can_be_read_by_whoever_could_read_the_old_one` in the transport's tests, which was seen to fail without the fix.

## Cost

None.
