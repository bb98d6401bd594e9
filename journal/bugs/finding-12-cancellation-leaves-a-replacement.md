# A cancelled evacuation still moved a standby

Date: 2027-01-08. Finding: finding 12. Status: fixed.

## How it showed

`evacuation cancel` succeeded while a client changed the disks' limits, and a standby moved all the same.

## Cause

The request dropped the replacements itself, once, and overlooked a conflict. A controller that died after it had stored the cancellation would have left them too. Two other places dropped replacements by rules of their own.

## Fix

The request only stores the cancellation. In each round the leader drops every replacement that nothing wants, before it would exchange it with the standby. That one rule, `is_replacement_needless`, takes the place of all three.
Retrying in the request was the smaller change, but would not have outlived its controller.

## Test

`a_cancellation_that_is_only_stored_leaves_the_standby_where_it_is` in the controller's API tests. It failed without the fix.

## Cost

A standby that is out of service keeps its replacement through a cancellation, unless `--replace-standby-after` is `never`. Before, that was dropped and begun again after the delay.
