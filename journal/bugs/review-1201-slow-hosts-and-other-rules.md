# Where slow hosts met other rules

Date: 2027-01-08. Findings: review 1201, 1202 and 1203. Status: fixed.

**Twelve standbys were replaced at once, where four are allowed.** A group that had found no host was tried in each round without counting against the limits, so that it could not keep others from their turn.
When a host turned up, all such groups began together. The limit of two seedings for each owner had the same hole. The limits are now applied again to the groups that have found a host.
The test is `standbys_that_have_waited_for_a_better_host_leave_four_at_a_time`.

**A slow drive among several counted as full.** New copies were kept off it by calling all its room reserved, as for a cordoned drive. With a move already arriving there, every stale copy on it
then gave way "for lack of space", although nine tenths of it were free, and a thick disk could not grow. An account now keeps what is withheld apart from what is reserved, and only further copies are
refused for it. The test is `a_closed_drive_takes_no_further_copy_and_is_no_fuller_for_that`.

**`standby add` refused the only other host because it was slow.** Only mending knew that a slow standby is better than none. Now an operator's request does too, also for a whole VM. Any other refusal of a slow host says how to use it
all the same. The test is `a_slow_standby_is_better_than_none`.
