# No alert reached an Alertmanager on HTTPS

**Found by** independent testing of what an operator is told.

**How it showed.** Every push failed, and only the log said so, with no reason. An address with no scheme was accepted too, and never worked.

**Cause.** Pushes used the client for other controllers, which trusts only their certificates.

**Fix.** `monitoring/pushing.rs` trusts the system's authorities and the cluster's, and logs the reasons for a failure. It also pushes an empty list, so that `tidewater_alertmanagers_failing` and its rule show a broken path before it is needed. No scheme means HTTP.

**Test.** The story `reports/alertmanager_on_https_gets_no_alert.py`.

**Cost.** Alertmanager gets a push even when no alert fires.
