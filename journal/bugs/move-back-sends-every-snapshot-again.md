# A move back sent every snapshot again

**Found by** a model, checking the promises.

**How it showed.** After 1 MiB of changes, a move back sent all 80 MiB of a snapshot again. If the owner's snapshot had lost a block meanwhile, the move had by then deleted the only whole one.

**Cause.** A replica kept the layers of its seed only if it also resumed from a checkpoint, and it doubted them as soon as that checkpoint was refused.

**Fix.** It also keeps and trusts them if the seed was an owner, has not been written since, and has a checksum for every block. A block that has rotted then fails its checksum as it is saved, which raises the usual doubt, and the handoff has all old blocks read first. A former standby's are not trusted so, because a comparison cannot tell a wrong block from one that has changed.

**Test.** `moves/move_back_sends_every_snapshot_again.py`, and `damage/new_standby_replaces_the_only_whole_snapshot.py return`.

**Cost.** None. If the destination restarts before it has a checkpoint, the snapshots are still sent again.
