# A standby on a full drive did not open, and kept its owner from serving

Date: 2027-01-10. Status: fixed. Found by a model, testing the write path.

**How it showed.** Another program filled a standby's drive. After a restart the copy could not be opened, and an alert said that it had lost its point. After a power failure of both hosts, the sound owner waited for an operator.

**Cause.** Opening a standby folds its log into the image, whose holes need room, and any error failed the opening.

**Fix.** A standby that has found its newest point and its tail is opened even if it has no room to fold (`volume/replica/standby/reload.rs`). It answers the roll call with both, and tries again every five seconds.
A standby that was opened without reading its log used to report no tail, and now reports the stored one.

**Test.** `a_standby_without_room_to_fold_reports_its_newest_point_and_serves_it_once_it_has_room`.

**What remains.** Its point can be read only once it has room. So an owner that lacks flushed writes of that tail waits until then.
