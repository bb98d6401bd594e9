# A restart of the controllers gives up a creation, and so fails an adoption

Date: 2027-01-06. Finding: review 293. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

The only controller restarted after `vm adopt`, before the agent had heard of the new disk. The disk never got a copy, and the adoption failed with advice to promote a standby. Asking again failed in the same way
(`lab/defects/hypervisors/restart_leaves_an_adoption_without_its_disk.py`). 19d6aebb went on. No data is lost, and the guest stays on its original.

## Cause

Since the fix of review 240, a cold start gives up a creation of which its host has no trace. `disk create` exits 3 in the same case, and also if the agent restarts too in the middle of a long copy.

## Fix

A controller cannot tell a restart from a store that was put back from a snapshot. In the second case the disk may have been used and lost, and the agents' answers are the same. So the roll call still gives the creation up.

But an adoption has another witness, which is the domain's definition. Once the libvirt service has surveyed the domain in the new generation, and the domain does not use the disk, nothing in that disk can matter.
The leader then replaces the record with a new one of the same name, and the adoption goes on. The old record gets no tombstone, so a copy of it that turns up later is not deleted. If the domain uses the disk, the adoption fails as before.

A `disk create` or a recovery has no such witness. Its command exits 3, and it is not carried out again, as P105 says. Its record stays, with an alert, until the operator deletes it.

## Test

`an_adoption_whose_disk_a_cold_start_has_given_up_gets_another`, in `crates/controller/tests/api/adoptions.rs`, failed without the fix. `a_lost_disk_to_which_the_guest_was_switched_is_not_made_again` checks the other side.

## Cost

Such an adoption waits for one survey of its host.
