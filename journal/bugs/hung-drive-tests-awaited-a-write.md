# Two tests waited for a write to a drive that they had hung

Date: 2027-01-08. Status: the tests were wrong, and were replaced.

CI failed in `a_drive_that_leaves_a_guest_waiting_raises_alerts_until_it_answers` and `the_disks_on_another_drive_keep_storing_their_positions`, each with "a request was never answered".
Both hang a drive's flushes, and then wait for a plain write to it. The rig's device serves one operation at a time, so that write is answered only if no flush has begun. But the agent stores each written
copy's position before its next report, which takes a flush. The tests had come to mark all nine disks just before the hang, instead of one after each import, which made that likely.

Forcing that order showed the cause: the write was answered after 11.6 s, when the fault ended. The product did what both tests are about in that order too.

Nothing promises an answer from a hung drive. The guest now runs on a thread of its own. The second test also waits until a flush really hangs, which it used to assume, so it is stricter than before.
