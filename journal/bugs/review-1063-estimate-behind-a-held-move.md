# A rollout behind a held move was always about to end

Date: 2027-01-08. Finding: review 1063. Status: fixed.

The scheduler's model lets every move end. A held one is now a hindrance that it has not foreseen, which makes the time left unknown, and names the command.

The test is `rollouts::behind_a_held_move_the_time_left_is_unknown`.
