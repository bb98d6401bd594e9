# Narrowing what the torture rig excuses

Date: 2027-01-04, extended on 2027-01-05. Status: in force.

## Errors of plain writes

An audit found that once a disk had been attached, the checker excused every error of a plain write for the rest of the run.
It now works out when an attachment may have existed, and excuses `EPERM` only then.

The first version also allowed `EIO`, but only if a `disk attach` may have taken effect during the write. That guess was wrong.
A run of 2,688 handoffs gave 49 such errors on 12 disks that were already attached. A handoff can cut off a forwarded write. When the
second try is refused, the agent answers `EIO`, because `EPERM` would promise that the first try never landed. The interface allows that.
The rule is now that `EIO` needs both a possible attachment and a possible handoff since the connection's previous request. It explains all 49.

## Forcing a start

After the registry had been lost, the rig ran `disk force-start` for any owner that waited for a host without a newer copy. That would also
have hidden a wait that had no reason. The history must now show that the awaited replica was given up in the same round.

That was not enough. In the same run, the true owner of a disk returned late and was not believed, so the registry stayed frozen and
`disk show` did not list its copy. The rig forced the former owner to start, and the checker reported the lost writes. The rig now forces
nothing until the registry has thawed, and `docs/backup.md` tells an operator to look at the alerts first.

Both rules have since been deleted, because they steered the rig around advice that could lose writes. It now gives whatever command the alert names:
see [torture-rollbacks](torture-rollbacks.md). The checker also no longer lets a restore change the ending of a move.

## A standby that lost its point in silence

A stricter acceptance test waited for `standby_reseeding` after damaging a standby, and the alert never came. The standby had been shown as
`current` on its owner's word, and was stopped before its own next report. The controller counted only the standby's own reports as proof
that it had once had a point. It now also counts the owner's report, provided that the standby's host has reported since. Without that
condition, an old report from the end of a first seeding could raise the alert.

## An evacuation's move that nobody listed

Seed 2012312928 reported `OwnerChanged`. The controller's log shows that the change was legitimate. Another disk's operator had evacuated
the owner, and the controller started that move as soon as an earlier one was aborted. The move committed 43 ms later, and a restore
replaced the registry 2.5 s after that. The move appears nowhere in the history.

For a while the checker accepted such a change, and likewise a standby that an evacuation had sent elsewhere, without being able to check the destination.
Listing the moves just before each restore would only have narrowed the race. The rig now closes it: it stops the controllers, and then reads their store through
one more controller, on a port that no agent knows. Both excuses are gone.

## A wait for a replica that was destroyed

A disk may wait for an operator if one of its replicas was destroyed while the registry had a fault. The rig first accepted any replica that the
destroyed host had ever had, and then any from the last view before the fault onwards. That still included a replica which was added after the fault,
and which therefore cannot be gone. The evidence must now lie between the last view before the fault and the first view after it, and a move that is
still queued is no evidence. One excuse remains wider than the product's rule: the rig cannot see whether the owner had asked for an epoch, so it also accepts
a wait for a replica that could not have taken the disk over.
