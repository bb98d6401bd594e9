# A drive that fails reads for a moment costs a standby its points

Date: 2027-01-06. Finding: review 436. Status: open. Found by the torture test, in session 3.

## How it shows

With `--mix vms` and seed 3270788438, torture reported `CommonPointLost`. Reads failed for 1.4 s on a host to which a VM's standbys had just been moved. Both logged that their staging was damaged,
and `vm recover` found no common point until the owner had brought them up to date. In the story the owner dies first, and the point does not come back.

## Cause

A block of the journal that cannot be read counts as damage at once, and `Replica::reload` then drops the standby's point and its pins. [Review 380](bug-review-380-refused-writes-cost-the-common-point.md) is the same for writes.

## Why it is open

No fix has been tried. A standby with a real bad sector must give its point up in order to go on, so it would have to read again for a while first.
