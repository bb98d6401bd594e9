# A promotion left the snapshots behind

**Found by** a model, testing snapshots.

**How it showed.** `standby promote` exited 0 while a new sync standby was still being sent the snapshots. They stayed on a stale copy for good.

**Cause.** The owner held the handoff back for them, and a sync standby takes the disk alone when its handoff is 4 s late.

**Fix.** While an owner serves and has reported since the order, a promotion waits up to ten seconds for its snapshots to reach a sync standby, and is then refused. `failover` refuses such a disk too. A silent owner is replaced as before. Making the standby wait instead would have let an owner with a hung drive block its own failover.

**Test.** `a_living_owner_keeps_its_disk_until_the_sync_standby_has_the_snapshots`, and `standbys/promotion_leaves_the_snapshots_behind.py`.

**Cost.** If the snapshots cannot be sent, an operator must delete them or stop the owner before the standby is promoted.
