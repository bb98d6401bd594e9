# A handoff failed the first write of a guest that had migrated

## How it showed

A guest migrated on a plain `follow/` export, its source ended, and `move complete` followed at once. The guest's first write got an I/O error, although nobody else had written.

## Cause

The guest's address had changed, so its write [waited for the source's place](../plain-writers.md), which is kept for up to 3 s. A change of epoch fails every waiting write, because the new owner lacks the old one's count.

## Fix

A handoff does not begin its preparation while a write is waiting, for at most 5 s. Guests are served meanwhile.

## Test

`plain_writer_changes.py move` failed before the fix.

## Cost and remainder

A disk that really has a second writer is handed over 5 s later. The write still fails if the source stays connected for longer (`late-exit`), or if it begins to wait between the preparation and the cutover.
The whole fix is to send the final count to the destination after the gate has closed, as the stamps are sent. That changes the protocol, and is not built.
