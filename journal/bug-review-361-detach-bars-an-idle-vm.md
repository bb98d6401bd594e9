# Detaching its old host bars a VM that has migrated twice without writing

Date: 2027-01-06. Finding: review 361. Status: open. Found by a tester of the fix of review 260, in session 2.

## How it showed

An abandoned migration had left a host attached. The VM migrated twice without using its disk, and each old host was detached at once. It got errors when it was resumed. So did a VM that was never paused, if the owner's agent restarted as it arrived. The fix of review 260 has caused this.

## Cause

An arrival now counts as a read, and `Lineage::follow` leaves out an attachment that has read if it ends while an older one is live. That holds even if nothing was ever written through the older one.

## Why it is open

It was found at the end of the session. No fix has been tried. The fix of review 260 stays meanwhile, because that defect corrupted data.
