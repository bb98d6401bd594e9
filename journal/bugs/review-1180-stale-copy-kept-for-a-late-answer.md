# A stale copy was kept because its host answered late

Date: 2027-01-08. Finding: review 1180. Status: fixed.

A registry was restored from before a move. The new owner could prove its epoch and had no replica, so the roll call needed no other answer. It replaced the recorded owner at once, and kept that
copy because it had not yet said that it was stale. Its host was only a moment late. The result was a `copy_kept` alert that only an operator could end. No data was at risk.

`so_does_an_old_store_directory_that_is_put_back_without_a_word` met this once its daemons were [stopped at random](../races-in-tests.md). Every test that uses `forget_a_move` could have.

Such a roll call now waits for the recorded owner during the generation's first five seconds, as it already did for the replicas of an attached disk. An owner that is serving goes on meanwhile.
A copy whose host stays away for longer is still kept. Releasing it when its host returns was not chosen, because only an operator releases a kept copy today, and the model of roll calls rests on that.
