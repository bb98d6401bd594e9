# A busy leader raised thousands of lag alerts

**Found by** runs of a large evacuation among 2,000 real agents.

**How it showed.** Two runs of three raised 2,843 and 5,000 lag alerts, one after an election and one after a stall of the leader ([the figures](../controller-cost.md)).

**Cause.** A lag grows until the owner's next report is applied, and reports take turns at the state's lock with planning. A check of the alerts also read the clock anew after each of its own waits for that lock. And a new leader gave a fleet of any size 1.5 s to be heard, where 2,000 hosts need about 4 s. Each makes a lag that is not real. Those runs were not traced, so it is not known whether some of their lag was real too.

**Fix.** As a report arrives, its lags are set aside without that lock. A check takes all of those in first, and then judges everything as of that moment. A host whose report waits is not called down. A new leader raises no lag alert for want of a report while more than 64 hosts in 1.5 s are still being heard for the first time. The cost is that an owner which dies together with the leader of a large fleet raises its alert that much later.

**Test.** The two tests in `monitoring/alerting/tests.rs`, of a leader that applies no report by itself. The evacuation among 2,000 real agents has not been run again.
