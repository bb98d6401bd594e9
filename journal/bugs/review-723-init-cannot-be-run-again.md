# `init` could not be run again after its last step had failed

Date: 2027-01-06. Finding: review 723. Status: fixed. Found by a tester of the operator's tools, in session 3, and fixed in session 4.

## How it showed

The authority's service did not start, so `init` failed without printing the other controllers' tokens. A second try said that the machine already belonged to a cluster.

## Cause

The service's settings were also the sign that `init` had finished, and they must exist before the service starts.

## Fix

A second file marks the time between writing those settings and the end of that start. `init` may be run again while it exists.

## Test

The acceptance test of the package now has `init` fail in that step first. The story was seen to fail without the fix.

## Cost

None.
