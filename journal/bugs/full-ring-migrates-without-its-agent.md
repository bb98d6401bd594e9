# A guest with a full ring gets errors if it migrates while its agent is dead

Date: 2027-01-09. Found by a review of the known issues. Status: fixed.

## How it showed

A scripted guest on vhost-user had a whole ring of requests answered. Its agent was killed, and it migrated. It got only errors, although nothing was lost.

## Cause

Such a ring has [no room for its mark](word-behind-the-ring.md).

## Fix

A full ring that is idle keeps 15 bits of its mark in its flags. Their lowest bit stays clear, so a driver still kicks. The new host checks those bits as it would the whole mark.

Accepting memory without a mark was rejected, because the mark is the only sign that the memory is the holder's.

## Cost

Virtio allows only 0 and 1 in the flags. Linux looks only at the lowest bit. libblkio compares the whole word, and so might another driver, so the agent looks at such a ring every 20 ms.
A guest still gets errors if its agent dies within the three stores that fill its only ring, and it then migrates.

## Tests

`a_full_ring_that_has_left_a_dead_server_goes_on_unless_writes_were_lost` is in `vhost`. The story is `full_ring_migrates_without_its_agent.py full`.
