# Waiting hosts sent VMs beyond `--max-out`

Date: 2027-01-08. Finding: review 1260. Status: fixed. Found by a run of a generated fleet that was 90% full.

A host is out from the first byte that leaves it. The scheduler counted only the hosts that were draining, ready or down, and the fix of review 1170 added two ways to be neither.
Small VMs left any number of waiting hosts to clear gaps, so that four hosts were out with `--max-out 2`. And a host that had sent some of its VMs could wait again, and give its place away.

A waiting host now keeps a place once one of its own VMs has been ordered off it. That follows from the stored journeys, so a new leader knows it too. No plan is followed while there is such a host.
To drop both last resorts would have been simpler, but the story's fleet would then never begin, and it now completes. With too low a limit it waits, and says what has no room.

A waiting host is not counted if it has sent only standbys, or VMs that the rollout had put there. With `--return` those go home from waiting hosts all the time, and send only their changes.

The schedule's tests now count such hosts in every round. `a_waiting_host_that_makes_room_counts_as_out` and the test after it failed before the fix.
