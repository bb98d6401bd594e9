# A sweep of checksums held up guests

Date: 2027-01-10. Found by: independent testing under stress. Status: fixed.

**How it showed.** A guest wrote 1.1 GiB all over 2 TiB, and rested. For the next 10 to 30 s, a read of a damaged block failed although a standby had it. A restart of the agent stalled its other guests, and so did a relocation's last step.

**Cause.** One round of upkeep held its lock through a whole sweep, which here has 300,000 requests. A close and a repair need that lock.

**Fix.** After each merge the sweep looks whether one of those is waiting. If so it syncs the table and lets that in. It ends if the copy has been closed, and the log keeps the other checksums.

A bound on each round's sweep was not built. Any bound that keeps waits short on a slow drive would let the pending checksums of a busy guest outgrow their memory.

**Test.** `sweeps.rs` in the simulation. The stories are the three in `lab/defects/stress` that use `table_rig.py`. With debug builds on a busy machine, the stop took 142 s before and under 0.1 s after.

**Cost.** One sync of the table for each interruption.
