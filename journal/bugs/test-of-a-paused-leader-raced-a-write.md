# A test of a paused leader raced a write

Date: 2027-01-06. Status: fixed. Found by a run of the whole suite on a busy machine, in session 4.

## How it showed

`a_paused_leader_that_resumes_beside_an_old_member_begins_a_run` waited in vain for etcd to serve. The member with old data had panicked at the resumed leader's first heartbeat.

## Cause

The test copied that member's data a moment before it paused the leader. If the member stored another entry in between, the leader knew it to have more than its copy did. etcd then ends, so the test never reached its case.

## Fix

The data is copied while both are paused. The faults that follow, and the assertions, are the same.

## Cost

None.
