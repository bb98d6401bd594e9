# A host is called safe although a paused forwarding host knows no other owner

Date: 2027-01-06. Finding: review 271. Status: open.
Found by a developer who followed up a suspicion about the fix of [controller 12](controller-12-idle-guest-hangs-after-move.md), in session 2.

## How it showed

A guest's host was paused while the guest's disk was evacuated from another host. That host was called safe and was powered off, together with the only controller. When the guest's host went on, its next write hung.
It waits for a controller, and no write is lost.

## Cause

A former owner ends its forwarded sessions half a second after it has learnt of its successor, whether or not their hosts have heard. The controller counts only the sessions that are open.

## What is left to try

No fix has been built yet. The controller could call a former owner unsafe while a third host's last report has a guest on the disk, and the present owner lists no session from that host.
A paused host cannot be told from a dead one, so a dead host would then hold up the maintenance of every host that it had forwarded to, until an operator removed it or vouched for it.
The record would also have to remember the former owner after its copy has been discarded.
