# A new leader called a second member safe

Date: 2027-01-08. Finding: review 1066. Status: fixed.

That a host had been called safe was known only to the leader. It is now stored in the host's entry before the answer is given, at most once a minute, and outranks a mere question.
It also counts while the new leader has yet to hear that host. Until an upgrade is finished, it stays in memory.

The test is `a_new_leader_calls_no_second_member_safe_even_in_its_first_moments`.
