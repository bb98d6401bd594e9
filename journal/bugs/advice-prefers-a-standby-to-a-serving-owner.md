# An alert advised a standby in place of an owner that still served

Date: 2027-01-10. Found by torture in the suite (mix `rollbacks`, seed 1893149874). Status: fixed.

**How it showed.** The registry was lost, and a disk that had once been forced to start waited for an operator, while its owner went on serving. The alert advised `disk force-start` with the host of its standby.
That start lacked the writes that had been flushed in the last moments, which torture reported as lost. The owner's copy was kept with an alert, so they still existed.

**Cause.** Candidates were ordered by their reported positions. A standby's report can be later than its owner's. The recorded answers show the owner at 441 twice, and the standby first at 429 and then at 448.

**Fix.** The advice puts a copy that still serves first (`prefer_serving`). Where the wait may be for a rollback, that only breaks a tie.

**Test.** `an_owner_that_still_serves_is_advised_before_a_standby_whose_report_is_later`. There is no story, and the failure itself was not reproduced.
