# A second boot displaced a guest that had been idle since version 9

Date: 2027-01-09. Finding: review 966. Status: fixed.

A guest on NBD that has made no request since version 9 has no run, so the first process to come got its disk. That was called a limit, because nothing would have ended the wait of a sound boot.

`disk attach --new` ends it. So while `guests.json` lists such a guest, a process that is younger than the agent is refused, and told of that command. The cost is that command after such a guest has been killed while still idle.

The tests are `a_guest_that_has_been_idle_since_version_9_is_awaited_and_keeps_its_disk` in `lab/acceptance`, and the story `upgrades/idle_guest_has_no_run.py`, which goes through both real earlier releases.
