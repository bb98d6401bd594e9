# A new leader gave a rolled-back standby its old lag

**Found by** independent testing of failovers, after a test of the controller had failed once on a busy machine.

**How it showed.** A standby's host came back with older files, and could not reach the owner. The leader said that the lag was unknown. The next leader showed a known lag of under a second until that host had reported, and for good if it stayed silent.

**Cause.** An owner repeats its last measurement while it has no stream. The leader checks that against the standby's own report, and took a missing report for agreement.

**A fix that failed.** `measured_lag` gave a figure if this leader had heard the standby's host, or the owner's stream was caught up. But an idle stream is caught up until it has timed out.

**Fix.** It demands a report of the standby's host in every case. No lag alert begins while that host still has time to confirm a low figure. The cost is that a standby whose host has not reported since before the election has an unknown lag and its alert, even if its owner reaches it.

**Test.** `a_new_leader_knows_no_lag_of_a_standby_that_nobody_hears`, in the controller's `standbys.rs`.

## The test that failed had another cause

`no_leader_credits_a_rolled_back_standby_with_the_lag_that_its_owner_still_reports` failed in 3 of 60 runs under load, each time with the state `Current`, which needs a report of the standby's host. The test raised the owner's figure from sequence 0 to 9 and put the standby at 4 in the same instant.
For one more report the standby's host then repeated a bound that had been measured at sequence 0, which is true of a standby at 4. So the product was right, and the test had played a history in which the standby never was at 9. It now waits until that host has the bound for 9. Its assertions are the same.
