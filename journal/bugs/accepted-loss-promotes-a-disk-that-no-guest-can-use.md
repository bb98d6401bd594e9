# A failover called a disk served that no guest could use

**Found by** a model, testing moves and failovers.

**How it showed.** A standby was down during a snapshot and a revert, and the owner then died. The dry run and `failover --accept-loss` exited 0, and no read was answered.

**Cause.** The start ordered a revert to a snapshot that the standby lacked. Neither the failover nor the list of unserved disks looked at reverts.

**Fix.** The revert is [halted](forced-start-repeats-an-old-revert.md). A failover is done only once no revert keeps guests out, and says why if that needs an operator. Its dry run foresees that, and exits 1. A disk whose revert is halted or failing counts as unserved.

**Test.** `a_standby_with_half_of_a_revert_keeps_guests_out_until_it_is_reverted_again`.

**Cost.** `failover` waits for a revert that is under way, and exits 3 if that takes over a minute.
