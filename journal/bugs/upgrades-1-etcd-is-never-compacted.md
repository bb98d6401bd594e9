# An etcd that was set up by hand filled up with history

Date: 2027-01-05. Finding: upgrades 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

With etcd's default settings and a small quota, some thousands of changes filled it. The registry then took no change, and a guest whose sync standby had died hung.

## Cause

Only `init` and `join` turned on etcd's own compaction, and nothing in Tidewater compacted.

## Fix

The candidate that leads compacts the history (`registry/etcd/compaction.rs`). It keeps the last 1,000 revisions, and also a second of history for each MiB in the store, from 2 s to 2 minutes,
because a larger store takes longer to list.

## Test

`etcd::the_leader_discards_old_history_and_keeps_the_latest` in the registry's tests, and `lab/defects/upgrades/etcd_is_never_compacted.py`. Each was seen to fail without the fix.

## Cost

The leader asks etcd for its status once a second. A controller that loses its watch for longer than the history lasts reads the whole registry again. Other programs that share the etcd
lose their old history too.

## The story was replaced

It made its history with 6,000 orders, and relied on the live content staying small. The log of events now keeps each order, so after 2,440 of them a quota of 4 MiB was full of live content and its recent history.
That log takes up to 20 MB by design, of a default quota of 2 GiB. The story now writes values of a record's size to etcd itself, with the same quota, count, pace and verdict.
No alert warns of an etcd whose quota is too small for the log.
