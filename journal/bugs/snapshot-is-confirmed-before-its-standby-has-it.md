# A snapshot was confirmed before its standby had it

**Found by** a model, listing the known bugs.

**How it showed.** `snapshot create` exited 0 although the standby was down, full or behind. A failover then lost the snapshot.

**Cause.** The answer waited ten seconds for the standby, and said nothing of the outcome but in its list of hosts.

**Fix.** A snapshot shows `missing_on` for each disk whose standby is not known to hold it, and the command then prints the snapshot and exits 3. Deleting it again would have left a disk without snapshots for as long as its standby is away.

**Test.** `a_snapshot_that_the_standby_lacks_is_taken_with_exit_3`. The outside trials judge the code of every snapshot against its hosts.

**Cost.** Scripts see exit 3 while a standby is away or being filled, and the latter now costs the ten seconds too.
