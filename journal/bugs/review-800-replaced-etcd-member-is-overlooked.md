# A controller overlooks a member of etcd that was replaced at another address

Date: 2027-01-06. Finding: review 800. Status: open. Found by a tester of the fix of review 701, in session 4. It is older than that fix.

## How it showed

One of three members was removed, and a new one was added at another address. When a second member died, etcd still accepted writes, but every command exited 3 (P78). `registry_unhealthy` had gone on naming the removed address.

## Cause

A controller connects to the addresses that the members advertise only if it has fewer addresses than etcd has members. After a replacement it has as many, so it reaches only one of the two that are left.

## Why it is open

It was found at the end of the last session, and no fix was tried. No data is lost. A controller that is restarted with the new list in `--store` works.
