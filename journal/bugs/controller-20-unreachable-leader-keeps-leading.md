# A leader that nobody could reach went on leading

Date: 2027-01-05. Finding: controller 20. Status: fixed. Found by the review of 7da652d4.

## How it showed

The leader's port was cut off while it still reached etcd. For a minute no command that needs a leader worked, although two controllers and all hosts were in touch.

## Cause

A term ended only with its lease.

## Fix

A follower that cannot reach the leader says so through etcd, every 2 s. A leader that has no host up and hears no follower resigns when it sees a new complaint, and stays out of the election for 3 s.
Silence alone is not enough, because a lone controller whose hosts are all down would then keep losing its timers. [Review 231](review-231-leader-beside-an-agent-never-resigns.md) has since made it enough that most hosts are down.

## Test

`etcd::a_leader_that_nobody_can_reach_makes_way_for_another` in the controller's API tests, and `lab/defects/registry/unreachable_leader_never_resigns.py`. Each was seen to fail without the fix.

## Cost

etcd has one more key, `tidewater/complaint`, which is not part of the registry. The change of leader takes about 10 s. If no controller can reach any other, they lead in turns.
