# A move that gives up destroys its untouched seed

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The destination's host was down and the owner was lost. The move gave up, and that host deleted the disk's last copy as it booted.

## Cause

A discard was taken back only if its copy's host was up and the move that wanted the seed still existed.

## Fix

A whole copy that was discarded on the strength of its owner is spared while anything is known against that owner, unless its host is up and has acted. A roll call that leaves a disk without an owner spares such copies in the same change.

## Test

`a_seed_on_a_silent_host_is_spared_when_the_owner_goes_down` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

A move that goes on after that copies the whole disk [unless the owner is back first](spared-seed-is-never-used-again.md), and the stale copy expires as usual.

## The model

Three cases of the model of roll calls then never ended. Its controller let a copy expire in a provisional record, and each roll call took that back. The real controller counts such an owner as unconfirmed, and so does the model's now.
