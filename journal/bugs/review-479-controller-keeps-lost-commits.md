# A controller kept commits that etcd had lost

Date: 2027-01-06. Finding: review 479. Status: fixed. Found by the acceptance tests, on a busy machine, in session 3.

## How it showed

`an_overtaken_owner_waits_when_an_emptied_etcd_member_gives_it_a_majority` failed once. The controller that had been cut off became the leader, and showed a promotion that the store no longer had. The overtaken owner was never told, so its guest's write got no answer.

## Cause

A controller loads the registry again when its cached generation is of another run than the store. But its watch had resumed first, and had brought the generation that another controller had begun. The cache then had the new generation on top of the lost history, and nothing showed that it was wrong. This was read from the logs: that controller never loaded the registry again.

## Fix

A generation of another run is never applied from the watch. The controller loads the whole registry instead.

## Test

`a_controller_forgets_a_lost_commit_although_another_has_begun_the_next_generation` in the controller's API tests. It failed without the fix. The story `controller_keeps_lost_commits.py` showed the defect in five of six runs before the fix, and in none of six after it.

## Cost

After a cold start every controller loads the registry again. Before, one could be spared that by luck.
