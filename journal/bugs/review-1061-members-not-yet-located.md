# A new leader handed out a host that etcd needed

Date: 2027-01-08. Finding: review 1061. Status: fixed.

A member on a second address is found from its host's reports. A new leader makes its first survey before it has any, and the next 200 ms later. In between, the host had no seat.
Each seat now remembers which hosts were known to have its address, and any other host that has it waits for the next survey.

The test is `a_new_leader_calls_no_second_member_safe_even_in_its_first_moments`.
