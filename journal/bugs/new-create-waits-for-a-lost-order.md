# `disk create` waited for a disk that had been given up

Date: 2027-01-10. Status: fixed.

**How it showed.** `a_command_finds_out_that_its_controller_lost_power_under_it` failed once. Its host was paused before it had asked for orders. After the controller's cold start, a roll call found no copy and raised `copy_missing`, as documented.
The command was still waiting when the test ended it. That test now makes another disk on the host first, and a second reader has checked that it is as strict.

**The cause.** A roll call that gives a disk up writes the first epoch into its record, so that it is never made anew. The command took that epoch for the owner's claim, and waited for the owner to report it.
That wait timed out as "not yet confirmed", which the client tries again, so it ended by calling its outcome unknown.

**The fix.** `disk create`, `disk import`, `disk recover` and `vm recover` share that wait, which now fails at once for such a record, and names the next step.
That alone changed nothing, as the story showed: after a cold start, any refusal of a repeated request is turned into an unknown outcome. This failure is now exempt.
They also stop waiting if the roll call needs an operator. So does `snapshot revert`, which had waited for ever for an owner that was lost.
The other commands that wait for a disk end when its owner is lost or changes. A revert still waits for an owner that is only down, since it goes on after a restart or a failover.

**Tests.** The story `registry/create_waits_for_a_disk_that_was_given_up.py`, `a_creation_that_a_roll_call_has_given_up_fails_and_says_what_to_do` and `a_revert_stops_waiting_for_an_owner_that_is_lost`.
