# A paused evacuation held up every order of its host

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

A `vm move` never started, and said that the evacuation was paused.

## Cause

The reason for which the first group in a host's queue waited was applied to the whole queue.

## Fix

A pause holds up only its own group.

## Test

`rounds::the_queued_move_of_a_paused_order_holds_up_no_other_from_its_host`.

## Cost

Nothing.
