# A host is called safe although a paused forwarding host knows no other owner

Date: 2027-01-06. Findings: review 271 and finding 28. Status: fixed on 2027-01-08.
Found by a developer who followed up a suspicion about the fix of [controller 12](controller-12-idle-guest-hangs-after-move.md), in session 2.

## How it showed

A guest's host was paused while the guest's disk was evacuated from another host. That host was called safe and was powered off, together with the only controller. When the guest's host went on, its next write hung.
It waits for a controller, and no write is lost.

## Cause

A former owner ends its forwarded sessions half a second after it has learnt of its successor, whether or not their hosts have heard. The controller counts only the sessions that are open.

Finding 28 has the same kind of cause. "Safe" was worked out from the roles in the records, and a retired copy has no role although it may still be needed.

## What a host can still be needed for

| what it serves | before | now |
| --- | --- | --- |
| a redirect for another host's guest | only while the session was open | until that host is shown to know the new owner, or is waived |
| an open backup, from a former owner or a replaced standby | only while a reader was connected | until `backup end`, or until the agent says that it has given the instant up |
| a template that has moved while a disk is being copied from it | not at all | until the copy has ended |
| a recovery from a stale copy or a standby | covered, because the new disk's owner is on that host | the same |
| a rebuild, or blocks that an owner reads back | covered, because the lender is the standby | the same |
| a reader of a standby's point | covered, because it counts as a guest | the same |

## Fix

`left_behind` in `hosts/power_off.rs` looks at each retired copy. A host whose last report has a guest of that disk must be the owner, have a session with the owner, or be named in the record and have seen the revision that wrote it.
A guest that has been fenced does not count. A leader that has never heard a host says that it does not know.

Two wrong guesses were dropped before they were built:

- **Count only silent hosts.** In the story the host is paused three seconds before the evacuation, and a host counts as up for five. The answer would have been wrong for the first two.
- **Ask only for a session with the owner.** The reports count the readers of backups and standbys as guests, and those have no session. Nor need a hypervisor that has yet to start. A backup that was read from the standby would have kept the former owner on.

The record need not remember a former owner whose copy has been deleted, because that host no longer redirects anybody.

## Test

The first three tests in `crates/controller/tests/api/power_off.rs`, and `leftovers::a_replaced_standby_is_listed_and_keeps_its_host_on_while_it_serves_a_backup`.

## Cost

A paused host cannot be told from a dead one. So a dead host that had guests holds up the hosts that those guests' disks have left, until `host waive`. After a change of leader it holds up every host that has a retired copy of a disk which is attached to it or not at all.
A backup that nobody ends keeps its host on. The reason names the command in each case. The leader keeps an index from disks to the hosts of their guests, because a list of hosts would otherwise read every report once for each host.

## An unrelated dead host (review 904)

At first a host that the leader had never heard held up every host with a retired copy. A rolling reboot changes the leader, so one machine that was away for repair stopped it, and the only way on was a waiver, which can cost writes.
A host that the leader has heard was already left out if the disk is attached elsewhere, and one that it has not heard is now left out too. A disk with no attachment can have a guest on any host, so for that the wait stays.
The test is `a_host_that_the_leader_has_not_heard_matters_only_if_an_attached_disk_is_attached_there`.

## A guest that was never reported (review 905)

The story still failed once in 21 runs. It pauses the guest's host just after the guest has connected, and the fix relied on that host's last report. With the reports held up, as in `unreported`, it failed every time.
The owner has reported the session all along, so the leader now keeps the owner's word until the other host's next report. The test is `a_former_owner_is_needed_by_a_silent_host_whose_guest_only_the_owner_has_reported`.
A session that opens after the owner's last report before the handoff, on a host that falls silent at once, can still be missed. That guest waits for a controller, and loses nothing.
