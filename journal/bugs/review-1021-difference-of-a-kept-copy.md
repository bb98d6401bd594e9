# A difference was overlooked once its replica was kept

Date: 2027-01-08. Finding: review 1021. Status: fixed.

When a replica that differs loses its role, the record moves the finding from its list of differences to the kept copy. `has_sound_owner` looked only at that list. So after `standby remove`, or after a move that failed its verification,
the owner passed for sound. The stale copy that then went was the only one that could have said which of the other two was right.

A copy that is kept because it differs now counts as a known difference, until an operator discards it. The other reasons for keeping a copy do not, because they say nothing against the owner's blocks.

The test is `capacity::a_stale_copy_stays_until_a_kept_copy_that_differs_has_been_discarded`.
