# Damage to the checksums' last entry passed for a torn write

Date: 2027-01-09. Found by: a review of the checksums' design, before their release. Status: fixed.

**How it showed.** Only in the simulation. The drive lost or changed the last entry of `sums.log`, the power failed before the next, and a sound block was then called damaged.

**Cause.** The record that proves an entry durable was not synced. Without it the entry looked torn, so the blocks that it had opened were held against their old checksums.

**Fix.** That record is synced before any block is written. Each append to the log now costs two syncs instead of one.

**Test.** `damage_to_the_last_entry_before_a_power_cut_costs_no_block`, and the mutant `unsynced-proof-of-checksums`.
