# Cancelling an evacuation undid `vm protect --to`

Date: 2027-01-06. Finding: review 632. Status: fixed. Found by a tester of moves, standbys and evacuations, in session 4.

## How it showed

`vm protect --to` was moving standbys away from a host whose evacuation had been prepared. After `evacuation cancel`, or a repeat of it, they stayed on that host, and nothing said so.

## Cause

The cancellation dropped the replacement of every standby on the evacuation's hosts, whoever had asked for it.

## Fix

It leaves the replacements that an operator has ordered.

## Test

`a_cancelled_evacuation_leaves_the_standbys_that_an_operator_is_moving` in the controller's API tests, which failed without the fix.

## Cost

None.
