# A block of a spill that was replaced in two parts counted as damaged

Date: 2027-01-10. Status: fixed. Found by the simulation (`explore_early_writes`, seed 489, on drives that keep their caches).

**How it showed.** After a write to `spill.sums` had failed and the spill had been opened again, a repair found three blocks unreadable on a drive with no bad sector. At its seal the catch-up would have been dropped. No data was lost.

**Cause.** A block that was staged after the last checkpoint may differ from its checksum, which is harmless because the owner sends it again. But the owner takes a guest's write that covers the block as its replacement,
and cuts a long write into frames at any sector. The standby saw two partial writes, and each of them kept the block failing its checksum.

**Fix.** The spill remembers which bytes of such a block have been written, and gives it a true checksum once all have. If the block changes between two parts, the count begins again.
Cutting writes only between blocks would not have helped the standby of an older owner.

**Test.** `a_block_of_the_spill_that_fails_its_checksum_is_replaced_by_parts_that_cover_it`.

**Cost.** One more read of a checksum, and a few bytes of memory, for each damaged block that is written in part.
