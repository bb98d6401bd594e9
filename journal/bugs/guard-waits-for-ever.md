# `etcd-guard` could hold a member back for ever

Date: 2027-01-09. Status: fixed. Found by the author of the guard.

After a power failure, no member started if firewalls dropped the kernel's refusals of connections. Nor did one whose peers had all been replaced while it was off.

A guard that holds its member back now listens on that member's port for peers, and says so to whoever connects. Other guards count that as down. New members call that port too, so the guard learns their addresses, and commits through one that lists its member. The clients' port was not chosen, because a guard of version 10 would take an open one for a running member.

A firewall that rejects connections still releases a member early. That is no worse than an etcd without the guard, whose lost commits [the controllers now notice](review-740-etcd-snapshot-overwrites-a-commit.md#counting-snapshots).

The test is the story `security/guard_waits_for_ever.py`, with `firewall` and with `replaced`.

## Cost

A guard listens on its member's port for peers while it holds that member back.
