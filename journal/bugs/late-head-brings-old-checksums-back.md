# Old checksums came back, and a stale copy repaired flushed writes away

Date: 2027-01-10. Status: fixed. Found by a model, testing the write path.

**How it showed.** An agent was killed, started while `/dev/shm` was full, and killed again after the guest had overwritten its disk. The flushed blocks then failed their checksums. If a stale copy had their older data, they were "repaired" from it, with no error.

**Cause.** A piece of shared memory that has no room for its head writes that later. The words that were published meanwhile were dropped, so the list of written checksums appeared as it had been at the start.

**Fix.** A waiting head takes the published words, for every piece (`storage/local/shared_memory.rs`). The witness had its own remedy, which is gone. A head is also written wholly or not at all.

Any other outdated checksum would end the same way. So a repair now first makes the block that it replaces durable in `replaced-damaged-N.raw`, and does not happen if that fails (`volume/checksums/repair.rs`).

**Tests.** `a_head_that_has_waited_for_room_has_the_words_that_were_published_meanwhile` and `a_repair_first_keeps_what_it_replaces`. The simulation's memory always had room for a head, which hid this. It is now blank while it is full.

**Cost.** Three more syncs for each 12 repaired blocks, and their space until an operator deletes the files. No alert names those files.
