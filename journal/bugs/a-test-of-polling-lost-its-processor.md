# A test of polling lost its processor

**Found by** a run of the suite beside a build.

**How it showed.** `a_busy_guest_is_polled_for_until_it_goes_idle` found that its thread did not poll.

**Cause.** The test was wrong. It gives the waits their lengths, but its thread really yielded, and a thread that loses its processor rightly stops polling.

**Fix.** The test puts the next yield off. Its assertions are the same.

**Cost.** Nothing. Only the tests changed.
