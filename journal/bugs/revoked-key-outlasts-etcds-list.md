# A revoked key outlasted etcd's list

Date: 2027-01-10. Status: fixed, but for a certificate of another authority or an earlier release whose number nobody has.

## How it showed

A controller's key that was revoked by name alone still wrote to etcd. And a member whose key was revoked was still sent the registry.

## Cause

etcd knows certificates only by their serial numbers, and checks no list when it calls a peer.

## Fix

A controller's serial numbers come from a small series that follows from its name, so the guard lists them all. `tls revoke` removes a member that shows a revoked certificate.
[barred-names.md](../barred-names.md) has the design, and says why etcd's own users were not used.

## Test

The story `security/revoked_key_outlasts_etcds_list.py`, and `key_revoked_before_an_upgrade_stays_out.py` beside it.

## Cost

etcd's list grows by 1,024 numbers for each revocation of a controller by name. A member that was removed must be added again, and no longer returns by a renewal alone.
