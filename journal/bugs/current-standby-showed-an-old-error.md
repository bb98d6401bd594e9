# A standby that was current again still showed "Connection refused"

Date: 2027-01-10. Status: fixed. Found in the timeline of a rollout of `fleet-mixed`.

An owner reported its last stream's error until a new stream had been in contact, and for its first second a stream does not count as that. A patched host is back only when its standbys show no error.
So each host that kept a standby held its place among those that are out for a second too long.

**Fix.** A recovery point that is newer than the error also ends it. A standby whose every sync fails gets no such point.

**Test.** `a_standby_that_is_current_again_no_longer_shows_why_it_was_away`.

**Gain.** In `fleet-mixed`, a host whose reboot takes 2 s was down for a mean of 3.36 s and 3.32 s in two runs before, and for 2.71 s in one after. The machine's load was 80 to 200, so the rollouts' whole times say nothing.
