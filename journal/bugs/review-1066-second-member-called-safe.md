# A new leader called a second member safe

Date: 2027-01-08. Finding: review 1066. Status: fixed.

That a host had been called safe was known only to the leader. It is now stored in the host's entry before the answer is given, at most once a minute, and outranks a mere question.
It also counts while the new leader has yet to hear that host. Until an upgrade is finished, it stays in memory.

The test is `a_new_leader_calls_no_second_member_safe_even_in_its_first_moments`.

The first fix left a remainder, which its own test met under load. A member is often matched to its host by that host's report. So a new leader that had heard another host first saw no seat on the one that
had been called safe, and called the other safe too. No host with a seat is now safe while one that was called safe has yet to be located.
