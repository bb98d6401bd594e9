# A removed host's certificate passed for its successor

Date: 2027-01-10. Status: fixed.

## How it showed

A host was removed, and a new machine joined under its name. The old certificate was still accepted as that host's.

## Cause

Only `host revoke` ended a host's certificates. `host remove` cannot do that at once, because a removed host may return with its copies, and that is also how one gets rid of its libvirt.

## Fix

The removal stores its time. The transaction that gives the name to another data directory revokes all that was issued until then, unless the newcomer's own certificate is that old.
A replacement without a removal was [fixed later](replaced-host-poses-as-its-successor.md).

## Test

`security/removed_host_poses_as_its_successor.py`, with three cases in which nothing may be revoked.

## Cost

Once it has had a successor, a removed machine needs a new certificate to get its name back.
