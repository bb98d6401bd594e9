# `evacuate --exec` or `--hold` joins an evacuation that holds nothing, and exits 0 without running the command

Date: 2027-01-06. Finding: review 252. Status: fixed.

## How it showed

`evacuate --exec false` was given for a host whose plain evacuation was under way. The disk was handed over, the command never ran, and the exit code was 0.

Found by a tester of the operator's tools, in session 2.

## Cause

A request was answered with the evacuation that covered its hosts, whether or not that held its moves.

## Fix

A request to hold is refused if the evacuation or return that it would join holds nothing and has not ended. So is `evacuation show --exec`. The hold is not added afterwards, because a handoff may already be under way.

## Test

`a_hold_or_a_command_is_refused_for_an_evacuation_that_holds_nothing` in the acceptance tests' `preparation.rs`. It failed without the fix.

## Cost

An evacuation's JSON has the new field `hold`. The operator must cancel the plain evacuation first.
