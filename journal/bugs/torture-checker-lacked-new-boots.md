# Torture reported a documented fence as wrong

Date: 2027-01-06. Status: fixed, in the test. Found by the developer, in session 3, while looking for the reason why CI had refused session 2.

## How it showed

One of about 20 runs of the usual mix, at 179d0f96, reported `WronglyFenced` for a newcomer that had read only the first 4 KiB. CI's own failures had [another cause](torture-starved-in-ci.md).

## Cause

Since [ownership 18](ownership-18-second-boot-beside-an-idle-guest.md), a newcomer that is connected counts as having read once the old attachment's guest has left. The next write through that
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

## A reading of 4efe526d and f2a4b5da together

A tester who wrote neither commit held them against [guests.md](../../docs/guests.md#a-second-boot), and tried four made-up histories on the checker. **With two attachments they excuse only the documented fences,
as far as a client can tell. With three they excuse more.** No limit, timing, workload or seed has changed, and no other breach is excused directly.

| the source stays connected and writes, and a newcomer that has read only the first 4 KiB is refused | the checker | guests.md |
| --- | --- | --- |
| There is no third attachment, and 16 s pass. | `WronglyFenced` | no such fence |
| An abandoned destination has had no guest for 14 s. | `WronglyFenced` | no such fence |
| It has had none for 16 s. | **excused** | no such fence |
| A new guest follows a goodbye on that abandoned destination. | **excused** | no such fence |

- **A vacancy of any older attachment counts.** The document speaks only of the old host, and of a write by the VM that is booted there. The leader also demands that the vacant host is the writer's, and that there is one newcomer.
  So the third row is a blind spot: the system is not known to fence there, and torture would not notice if it did. The write should have to come through the attachment that was vacant.
- **A new boot on any older attachment counts.** The agent does fence in the fourth row, but no document allows it. So that fence is not legal, although it is called so above. It is [review 600](review-600-stray-start-fences-a-sound-migration.md),
  and `a_new_boot_on_a_third_attachment_lets_a_write_that_was_in_flight_bar_the_newcomer` expects the checker to excuse it.
- After a vacancy, the newcomer need not have been connected. That follows the leader, which takes any guest on the newcomer's host for it. The document speaks only of a VM that has migrated, so this is slightly wider too.

So the new checker is not yet as strict as the document, and this reading has not changed it. Closing the fourth row before review 600 is fixed would let torture fail at random.

## The checker was then tightened

This was done with the fix of review 600, in session 4. No limit, timing, workload or seed has changed.

- A vacancy excuses a fence only after a write through the attachment that was vacant.
- A new boot excuses it after a write through that attachment. Since the fix of review 600 was undone, a write through any other older attachment counts again too.
- A write excuses nothing if its attachment was known to be fenced, or to be a second boot.
- A forced start or a waiver excuses nothing if the attachment is printed again afterwards, or if the write session is the same just before and just after it. The attachment that replaces one is checked from when it is first printed with no flag. Before, it was never checked.

Four tests in `check/tests/fences.rs` cover these.

Two excuses stay wider than the documents, because a history does not show more. A waiver counts for every disk. And an overruling counts if no later command prints an export.
