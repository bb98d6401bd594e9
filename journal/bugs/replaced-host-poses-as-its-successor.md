# A replaced host's certificate passed for its successor

Date: 2027-01-10. Status: fixed. Found by a model, reading the known limits.

## How it showed

A new machine took the name of a host that was down, and had been neither removed nor revoked. The old certificate was still accepted as that host's.

## Cause

Only a removal left a time up to which certificates could be revoked, so that the old machine could get its name back with the certificate that it had.

## Fix

The transaction that gives the name to a new data directory revokes all that was issued until the leader last heard the old agent. A leader that never heard it uses the time at which it got its name, and so misses a certificate that was renewed since. Nothing is revoked that would include the newcomer's own certificate.

## Test

`security/removed_host_poses_as_its_successor.py replaced`.

## Cost

A machine that has been replaced needs a new certificate to get its name back.
