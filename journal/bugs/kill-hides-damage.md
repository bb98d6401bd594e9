# A kill hid damage

Date: 2027-01-10. Status: fixed. A power cut [still does](../limits.md#a-power-cut-hides-damage-in-open-blocks).

**How it showed.** A bit flipped in an old block of a lone disk. The guest wrote another block of that region, and the agent was killed. The flipped bit was then read as data.

**Cause.** A single write opens its whole region, and recovery gave up the checksums of every open block.

**Fix.** Each write first adds its blocks to a ring in shared memory (`volume/checksums/written.rs`), from which they are dropped once a settling has logged their checksums. Recovery gives up only the open blocks that the ring has.
The ring names the log by its salt and its number of entries. So it is ignored beside a log that has gone back, or to which an older release has added. It needs no page cache, and also counts after a remount.

A first version named only one log, and the simulation found the kill between a new log's rename and that note. The ring now names the draft beforehand. A bitmap of fixed size was rejected, because each bit would stand for blocks all over a large disk.

Damage to `sums.log` also took the list of damaged blocks with it. `sums.old` now repeats that list while it has any block.

**Test.** `kills_cost_only_the_checksums_of_the_blocks_that_were_being_written`, `known_damage_outlasts_damage_to_the_checksums_log_unless_it_has_been_overwritten`, and `durability/kill_hides_damage.py`.

**Cost.** Two stores for each write, under a lock that it took already. Each open copy has one more descriptor, and from 8 to 520 KiB of shared memory. That was not timed.

**What remains.** With more than 65,536 writes between two settlings, or with a full `/dev/shm`, a kill costs as much as a power cut.
