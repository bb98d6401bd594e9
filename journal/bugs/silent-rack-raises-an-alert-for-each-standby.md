# One cause raised thousands of alerts, and some had no cause

**Found by** fault trials with light agents whose guests write.

**How it showed.** A silent rack raised 156 alerts, and 35 s of silence among 2,000 hosts raised 7,000. While 10,000 hosts joined, 3,434 `host_down` fired for hosts that were up. After an election, 35 did.

**Cause.** There were three.

- Each host and each standby was judged by itself, so the alerts said that 5,000 standbys were behind when the leader only knew that it had not heard of them.
- A host is registered first, and its report is applied afterwards. In between it had no report, and a leader that had listened for 5 s took it to be down.
- A new leader stopped excusing missing reports once fewer than 64 had come in 1.5 s. That is just when the last hosts come, so those were blamed.

**Fix.** `policy/monitoring/silence.rs` groups the hosts whose reports are overdue. The group's alert is raised by the very call that leaves another out, so none can be lost between the two. A host has 5 s from its
registration. A new leader is gathering for as long as any first report has come within 1.5 s, and whoever it has not heard after 5 s meanwhile shares the fleet's alert.

One alert for all groups was simpler, and was rejected: a rack that is off for a week would hide the loss of the next. For the same reason a group takes in a later host only from its own rack.
Computing every alert and hiding most was rejected too, since a silent fleet of 10,000 would have 35,000 messages written twice a second. `alerts --all` writes them on request.

**Test.** `controller/tasks/alerting/tests.rs`, on a clock that the tests set, and the story `reports/silent_rack_raises_an_alert_for_each_standby.py`.

**Cost.** A host of a silent rack is not named by an alert of its own. A new leader of more than 64 hosts may take 5 s to say that a lag is unknown, where that of a small fleet takes 1.5 s.
The new kind of alert waits for `upgrade finish`, because the last release's command line cannot read it.
