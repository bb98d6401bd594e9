# A copy took the record of another disk with the same name

Date: 2027-01-05. Finding: ownership 2 and suspicions 16. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a restore had renamed a disk to `NAME.ID`, its next move made its only copy stale, and the death of its sync standby hung its guest. A paused owner of a deleted
disk kept the record of a new disk with that name, whose export was later refused on that host.

## Cause

Agents looked records up by the name in the copy's files, and cached the answer without comparing ids.

## Fix

Agents look records up by id, except for names that a client or a peer gives them. The cache rejects another disk's record. Connections are ordered by the disk's id,
and wherever a copy needs its disk's name it takes that from the record.

## Test

`copy::tests::a_disk_whose_name_another_has_taken_is_moved_all_the_same` in the agent.

## Cost

The look-up of a record gains the optional parameter `id`. A controller of version 8 ignores it, and the agent then takes another disk's record for "not found".

## Attempts to break it

The look-ups that remain by name were read, and take their names from a client or a peer. All four stories pass. No hole was found.
