# A failover splits a VM if its live host dies between two handoffs

Date: 2027-01-06. Finding: review 793. Status: open. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

A live host was failed over, and died at its first handoff. Between one and three of a VM's eight disks were promoted, and the command listed the others as refused and exited 1 (P48). `vm recover` exited 0. With synchronous standbys all eight were promoted.

## Cause

A live owner hands its disks over one by one, and an asynchronous standby cannot be promoted without its owner.

## Why it is open

No fix was tried. It needs the same change as [review 10](bug-review-10-standbys-win-disks-one-by-one.md): the owner must close all the VM's gates together, and their handoffs must be one transaction. Promoting the other standbys regardless could lose flushed writes, and refusing asynchronous standbys would drop a documented feature.
