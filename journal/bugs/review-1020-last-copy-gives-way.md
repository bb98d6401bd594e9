# The last copy of a disk gave way

Date: 2027-01-08. Finding: review 1020. Status: fixed.

A host counts as up for 5 s after its death. A copy gave way to a guest only once its owner had reported again, but to an incoming copy on a report of up to 3 s before. That exception was meant to spare a rollout up to a second for each move.
So a thick disk that was made just after a host had died deleted the only copy that was left of another disk. In an evacuation moves are admitted all the time, so no such haste is needed.

Every discard now needs a report that the owner has made since the shortage was seen. To make that cheap, the leader asks the owner to report at once, through its orders. A clone, an import and a thick disk's growth
that each needed a stale copy's space took 0.3, 0.3 and 0.2 s in all, in one run each. An owner can still die between its report and the deletion, as it can just after it.

The test is `capacity::a_stale_copy_does_not_give_way_to_a_new_disk_just_after_its_owner_has_died`.
