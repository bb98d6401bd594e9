# A bad sector cost a VM its common point, and stalled a guest

Date: 2027-01-10. Status: fixed.

## How it showed

Overwriting one bad sector gave up a whole pin, so that `vm recover` failed. Under a snapshot it held all the disk's flushes for 25 s. Found by two models, testing snapshots and old suspicions.

## Cause

Only a snapshot could do without one block, and the owner slept with the chain's lock for as long as it would for a drive that answers nothing.
Two more faults lay beside these. A stretch of bad sectors too long to be told from a dead drive cost every snapshot. A standby that met a bad old block while it was being opened could not mark it yet, and never opened.

## Fix

A pin loses only that block, as a snapshot does, and so does a long stretch. An owner whose drive reads the blocks around it waits for a third of the time, without the lock.

## Test

`an_old_block_that_stays_unreadable_stops_no_guest_and_costs_the_cut_only_that_block` and `a_standby_is_opened_once_a_block_has_stayed_unreadable` in `lab/simulation/tests/promoted_pins.rs`. Both used to require the loss of the pin.

## Cost

Flushes still wait for about 8 s, because a fault of a few seconds must not cost the block. One that lasts longer now does. The block is not fetched from a standby's snapshot.
