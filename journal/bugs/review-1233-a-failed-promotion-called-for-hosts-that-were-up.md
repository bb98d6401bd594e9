# A failed promotion called for hosts that were up

Date: 2027-01-08. Findings: reviews 1233 and 1234. Status: fixed.

`standby promote` onto a drive that does 6 requests a second gave up after 30 s, and said to bring the disk's hosts back or to recover it. The owner was serving all the while.
The error now says so, and gives the old advice only if the owner does not serve. Its test is the story `failovers/promotion_onto_a_limping_standby_stalls_its_guest.py advice`.

The guest also stalled for about 7 s meanwhile (1234), because the destination of a move is never judged to limp. So the command now refuses such a standby. An evacuation still tries it.
The refusal needs a record with no in-sync mark, so it cannot stop the promotion of an in-sync standby whose owner has died.
That left the moment between the verdict and the clearing of the mark, which is the likely cause of the story's failing in one run of three. The command now waits for up to 2.5 s for that moment to pass.
The tests of both are in `crates/controller/tests/api/slow_machines.rs`.
