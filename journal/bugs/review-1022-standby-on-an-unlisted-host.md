# A standby was evacuated to an unlisted host

Date: 2027-01-08. Finding: review 1022. Status: fixed.

The planner had one list of destinations for each disk, and took it from the owner's evacuation if there was one. But a standby leaves first while that evacuation is only prepared or is paused, and it does so for another evacuation.
The owner and the standby now each have their list.

The test is `placement::a_standby_goes_to_the_hosts_that_its_own_evacuation_lists`.
