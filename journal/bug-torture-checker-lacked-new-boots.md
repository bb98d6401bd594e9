# Torture reported a documented fence as wrong

Date: 2027-01-06. Status: fixed, in the test. Found by the developer, in session 3, while looking for the reason why CI had refused session 2.

## How it showed

One of about 20 runs of the usual mix, at 179d0f96, reported `WronglyFenced` for a newcomer that had read only the first 4 KiB. CI's own failures had [another cause](bug-torture-starved-in-ci.md).

## Cause

Since [ownership 18](bug-ownership-18-second-boot-beside-an-idle-guest.md), a newcomer that is connected counts as having read once the old attachment's guest has left. The next write through that
attachment is a new boot's, and outdates the cache of the VM that has migrated. Torture's guests close their connections and open others, which is that very case. The checker knew only of real reads.

The system is right. Without this rule a migrated VM writes from an outdated cache, and `docs/guests.md` promises the fence.

## Fix

The checker allows the fence only if all of this may have happened, in this order: the old attachment had no connection, after a goodbye or for 15 s; the newcomer was connected; and a later write was sent through an older attachment.
A guest that reconnects sooner after a broken connection is no excuse, and nor is a goodbye while another connection stays open. Connections of attachments are now recorded even if they had no request.
The workload, the limits and the seeds are unchanged.

The checker does not demand this fence, because a client cannot know when the agent has seen its goodbye. `a_second_boot_on_the_old_host_bars_a_migrated_guest_that_has_not_read` in the acceptance tests demands it.

A second reader held this against the agent and the controller, and changed three things. A goodbye is an excuse only if another connection has followed it, since only that is a new boot. A write of a third attachment
counts even if it was sent before the goodbye. And after a vacancy the newcomer need only have been attached, because the leader takes any guest of the disk on its host for it. The last two were legal fences that
the checker would have reported, though no run has shown one. The two tests that follow the one below cover all three.

## Test

`a_newcomer_that_has_not_read_may_be_refused_only_after_a_new_boot_on_the_old_host` in torture's checker. The history that showed the report passes now.

## Cost

None in the product.
