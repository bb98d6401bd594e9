# A guest with a full ring gets errors if it migrates while its agent is dead

Date: 2027-01-09. Found by a review of the known issues. Status: open.

## How it showed

A scripted guest on vhost-user had a whole ring of requests answered. Its agent was killed, and it migrated. It got only errors, although nothing was lost.

## Cause

Such a ring has [no room for its mark](word-behind-the-ring.md).

## Why it is not fixed

No fix was built. The new host could accept memory without a mark if the disk has never lost a write. But the mark is also its only sign that the memory is the holder's, so that would trade a reboot for a risk to data.

## Tests

`full_ring_migrates_without_its_agent.py full` is expected to fail.
