# A write that waited for another address landed late

## How it showed

A client had written through a plain export, and a write from a second address waited behind it. The first wrote again and went, and the waiting write then landed on top. It should have failed.

## Cause

A waiting write went ahead if the owner's epoch and its count of writes were as it first found them. That failed in three ways, and the model had none of them.

- An agent that has just started names its former epoch until it has claimed the next, and its count began at zero.
- A write whose turn had come could be refused again, because the first client was back. It then began a new wait with a new count, which already included that client's write.
- The count was compared before the write was sent again, and did not travel with it. So the write could land after a client that had come, written and gone while it was on its way.

## Fix

A random ticket replaces the count, and the owner checks it as it lets the write in. A forwarding agent sends such a write only on a session that it has opened with that ticket.
A write that is refused after its turn goes on waiting with the same ticket. An attachment that has come and gone voids the tickets too.

## Test

`plain_writer_changes.py unowned`, `returns` and `visits` failed before. `restart` passed, because an agent that has claimed its disk has a new epoch. In the model the turn and the write's arrival are now separate steps.

## Cost

There is none for a single writer. A forwarded client that has waited opens two more sessions.
