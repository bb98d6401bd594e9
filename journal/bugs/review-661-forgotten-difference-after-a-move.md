# A forgotten standby that differed expired, if the disk had moved before it returned

Date: 2027-01-06. Finding: review 661. Status: fixed.

Found by a tester of the operator's tools, in session 4, while trying to break the fix of review 717.

## How it showed

A standby differed, and had the only good version of a block. Its host was down while the registry was restored to a time before that standby, and while the disk then moved. When the host returned, its copy was listed as stale, and
was deleted with no alert (`lab/defects/damage/forgotten_differing_standby_expires_after_a_move.py`).

## Cause

Apart from the registry, only the owner that had found the difference remembered it. The record did not name the standby, so the next owner never heard of it.

## Fix

A replica lists itself in its own file `differences` while its record says that it differs. If a later record has it as stale and not kept, its host reports that, and the leader keeps it.

That report changes nothing but the role of the host's own stale copy. It does not end the trust in the disk's backups, because any host can have an invented copy listed as stale.

## Test

`a_forgotten_standby_that_differs_is_kept_although_the_disk_moves_before_it_returns` in `lab/acceptance/tests/acceptance/verifying.rs`. Without the fix it fails while it waits for the standby to store the difference, and the story shows the deletion.

## Cost

A replica makes one small durable write when a difference is found, and one when it ends. A standby whose host fails before it has heard of the difference still depends on its owner to remember it.
