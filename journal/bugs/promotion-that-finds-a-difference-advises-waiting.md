# A promotion that found a difference sometimes advised waiting

Date: 2027-01-09. Found by: a test that failed in 2 of 25 runs on a busy machine. Status: fixed.

## How it showed

`standby promote` said to try again once the standby is current, which it was. The standby differed, and needed a repair.

## Cause

The command has two ways to learn of the difference: from the record, or from its failed move. The second gave the advice for any failed move.

## Fix

Both give the record's refusal, which names the repair.

## Test

`a_promotion_beside_a_sound_owner_finds_the_standbys_damage`

## Cost

None.
