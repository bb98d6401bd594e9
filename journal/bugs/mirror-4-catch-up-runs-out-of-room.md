# A standby filled its host with its own journal, and stayed stuck

Date: 2027-01-05. Finding: mirror 4. Status: fixed.

## How it showed

A guest outran the link for 20 s. The standby of its disk of 128 MiB then had a journal of 550 MiB and no room, and never advanced again. Another disk's standby on that host stopped too.
Found by the review of 7da652d4.

## Cause

A catch-up moved to the spill only once it had wasted 1 GiB, whatever space there was. Every new stream went on from the saved journal, so nothing freed it.

## Fix

A catch-up now also moves to the spill once its journal takes half as much as is still free. The move then leaves a third of the room to others, and each block takes its space once (`volume/replica/standby/room.rs`).

Something else may take the room first, and an older version may have left such a journal. So a catch-up that finds no room, and would have some in the spill, is dropped with its checkpoint. The recovery point
stays, and the next stream compares hashes. A catch-up that would gain nothing by this waits, as before.

## Test

`a_catch_up_that_rewrites_its_blocks_leaves_the_journal_while_there_is_room` and `a_catch_up_whose_own_journal_has_taken_the_room_starts_over` in `lab/simulation/tests/standby_space.rs`. Both failed with the fix switched off.

## Cost

The free space is looked up for each batch of a catch-up. On a host that is short of space, a catch-up is written a second time. One that starts over reads the disk on both hosts, and the standby loses its copies of the backups' change records.
