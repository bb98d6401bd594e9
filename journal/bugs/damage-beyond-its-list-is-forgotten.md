# Damage beyond 4,096 blocks was served after a power cut

Date: 2027-01-10. Status: fixed. Found by a model, testing large sizes.

**How it showed.** A drive damaged 6,144 blocks, and every read of them failed. After a write in their region and a power cut, 2,048 were served as data.

**Cause.** The list of damaged blocks dropped what it had no room for, and the power cut cost those blocks their checksums.

**Fix.** Further damage is kept as runs, and too many runs are joined across their smallest gaps (`volume/checksums/damage.rs`). A write to a block in a run returns only once its checksum is logged, so a power cut leaves those checksums in force.
If they are lost in another way, the block fails until it is overwritten. Blocks move from the runs to the list as repairs make room there.

**Tests.** The two `damage_beyond_the_limit_of_its_list` tests, and `no_mix_of_full_drives_full_memory_damage_and_crashes_makes_a_read_wrong`, whose lists have one to three entries.

**Cost.** With more than 4,096 separate runs, a sound block between two of them fails if its checksum is lost too. The runs are a record's payload, which the previous release passes over, so the format's number did not have to rise.
