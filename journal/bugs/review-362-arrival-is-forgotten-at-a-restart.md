# An agent that restarts forgets a guest's arrival

Date: 2027-01-06. Finding: review 362. Status: fixed. Found by a tester of the fix of review 261, in session 2.

## How it showed

A VM arrived while the controller was down, and its new host's agent restarted. The VM was then booted again on its old host, and wrote. The migrated VM's next write succeeded.

## Cause

`Session::bind` stores the binding in the inflight region before its read has been recorded. A guest that reconnects is bound already, so the read is not made again.

## Fix

A guest that has arrived is bound only once its read has been recorded (`current_write_session` in `agent/export/vhost.rs`). Until then nothing is stored in its inflight region or its rings, so the next server
begins again. The vhost-user server no longer has a request of its own among the guest's. [The states of a guest](../second-boots.md#the-states-of-a-guest-on-vhost-user) has the whole rule.

A second boot that comes while the new host's agent is still down is covered by [review 265](review-265-paused-vm-writes-after-a-second-boot.md).

## Test

`an_arrival_that_is_not_recorded_yet_holds_up_no_stop_and_outlasts_its_server` in `vhost`. `an_idle_guest_counts_as_having_read_once_it_has_arrived` now counts the arrivals that the server reports, where it
used to count reads.

## Cost

A flush, or a read of the first 4 KiB, now waits for a controller too if it is the first request of a VM that has migrated.
