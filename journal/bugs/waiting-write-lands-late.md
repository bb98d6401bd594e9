# A write that waited for another address landed late

## How it showed

A client had written through a plain export, and a write from a second address waited behind it. The first wrote again and went, and the waiting write then landed on top. It should have failed.

## Cause

A waiting write goes ahead if the owner's epoch and its count of writes are as it first found them. That failed in two ways, and the model has neither.

- An agent that has just started names its former epoch until it has claimed the next, and its count began at zero. The count is also zero after a handoff, so a write that began to wait then saw no change.
- A write whose turn had come could be refused again, because the first client was back. It then began a new wait with a new count, which already included that client's write.

## Fix

The count begins at a random number. A write that is refused after its turn has come fails.

## Test

`plain_writer_changes.py unowned` and `returns` failed before the fix. `restart` passed, because an agent that has claimed its disk has a new epoch.

## Cost and remainder

There is no cost for a single writer. The count does not travel with the write. So once the first client has gone and the turn has come, the write is like any other on its way, and can still land after a client that has come and gone meanwhile.
