# Handoffs that asked no guest

Date: 2027-01-08. Findings: reviews 1221 and 1272. Status: fixed.

## After a restart (1221)

A source knew its guests' hosts only from their sessions. After a restart it handed the disk over before they had reconnected.

| option | verdict |
| --- | --- |
| Wait for some seconds after a restart | It delays every resumed move, and a host may be paused for longer. |
| Store those hosts beside the copy | A guest's first request would wait for a sync. A new owner that hands the disk on at once would still know nobody. |
| **Ask the leader, to which each host reports its guests** | Chosen. It costs one request for each attempt at a handoff, before the guest is paused. |

The sessions still count, because a report can be a second old. A leader that does not answer in 0.5 s is done without.

## In a promotion (1272)

The probe was skipped, because the standby takes the disk alone after 4 s whatever its owner thinks. A probe by the controller before the promotion would have delayed those whose owner has just died.
So the owner probes as for any move, which takes 2 s, and the leader aborts the promotion on its report. Only a living owner can cause that. A leader that needs over 2 s more is too late, so [the standby now asks too](standby-takes-a-disk-out-of-its-guests-reach.md).

The story is `hosts/unreached_host_gets_the_disk_unprobed.py`, and the tests are in `crates/controller/tests/api/slow_machines.rs`.
