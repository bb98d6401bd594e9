# An upgrade revived alerts that had ended long ago

**Found by** independent testing of [the inheritance of alerts](../one-source-of-alerts.md).

**How it showed.** After its controllers were upgraded, a sound cluster showed and pushed `owner_unreachable` for 34 s.

**Cause.** The previous release never resolved an alert that ended between two leaders, and the new leader took every open one for firing.

**Fix.** Until the cluster's version is 11, an inherited alert is not shown unless the leader raises it too. It is resolved in the history once it can be judged. So during an upgrade an election hides alerts for a while, as it did before.

**Test.** The story `upgrades/upgrade_revives_alerts_that_ended_long_ago.py`.

**Cost.** During an upgrade, an election hides alerts for a while.
