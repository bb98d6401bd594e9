# A wait for orders counted as a slow drive

Date: 2027-01-08. Finding: review 1361. Status: fixed.

Torture cut the power of a sync standby's host while the controller was down, and the standby was found to limp as it returned.
After a [lapse](review-1222-a-standby-was-given-up-again-and-again.md) the owner has the standby's drive tried, and subtracts the time of an answer that needs no drive. A restarted agent gave that answer at once.
But it held the trial for 3 s, like any request for a copy, because it had no orders yet. Three such looks made a verdict.

A trial is now refused at once unless its copy is open, and a refusal proves nothing against a drive. Asking only while a stream is connected would have missed a drive that is too slow to take a stream.

In `standbys/restarted_standby_is_found_to_limp.py` the standby was back 14 s after the controller, and now is at the first look, after 2 s.
