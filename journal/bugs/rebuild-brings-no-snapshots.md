# A rebuild brought no snapshots

**Found by** a model, testing clients.

**How it showed.** An owner that was rebuilt from its standby had none of its snapshots. A revert that was under way then never ended, and kept guests out.

**Cause.** The rebuild read only the standby's recovery point, and only an owner could send snapshots.

**Fix.** Once the new copy has that point, and before it asks for the disk, it sends `FetchSnapshots`. The standby then takes the owner's part in the usual exchange. It sends none that it doubts. If the new copy has no room, or after 30 failures in a row, the rebuild ends without the rest, which stay on the standby with `snapshot_lost`.

**Test.** `an_owner_that_is_rebuilt_gets_its_snapshots_back`, and `backups/failed_flush_leaves_a_revert_stuck.py`.

**Cost.** Guests wait for the old blocks too. The request is new in protocol 13, so a rebuild before `upgrade finish` still brings none.
