# A limping standby raised no alert

Date: 2027-01-08. Finding: review 1370. Status: fixed.

A new story of the trial `limping` hung a sync standby's drive three times for 2 s. The standby was found to limp, and `disk show` said so, but `standby_error` did not fire (P180).
The rule for that alert passed over any standby that was under 5 s behind, unless its own agent reported an error. The verdict is the owner's. Every earlier test had a drive so slow that the lag passed 5 s.

In `standbys/limping_standby_raises_no_alert.py` the standby stays about 2 s behind. Both runs had no such alert after 15 s, and the control had it once the lag was 5 s.
The rule now also looks at that verdict.
