# A limping standby raised no alert

Date: 2027-01-08. Finding: review 1370. Status: open.

A new story of the trial `limping` hung a sync standby's drive three times for 2 s. The standby was found to limp, and `disk show` said so, but `standby_error` did not fire (P180).
The rule for that alert passes over any standby that is under 5 s behind, unless its own agent reports an error. The verdict is the owner's. Every earlier test had a drive so slow that the lag passed 5 s.

In `findings/limping_standby_raises_no_alert.py` the standby stays about 2 s behind. Both runs had no such alert after 15 s, and the control had it once the lag was 5 s.
A drive that stays slow still raises `drive_slow`. One that only hangs now and then may raise nothing.
