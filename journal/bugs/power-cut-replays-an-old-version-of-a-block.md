# A power cut brought back an old version of a flushed block

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

**How it showed.** A guest kept rewriting and flushing a block that ends with its own CRC-32C, as ext4's metadata does. After its owner's power cut it read a version from before its last flush. 805ffc35 does that too.

**Cause.** All such blocks have the same CRC-32C, which was the log's only check of its data. In a torn frame, what the ring had held one turn earlier passed for the new data, and was replayed.
The standby's log, the search for interrupted writes and the samples that show an older image were blind in the same way.

**Fix.** Each of those now also has 32 bits of XXH3 (`volume/data_hash.rs`). They follow the old fields, where 805ffc35 ignores them. So they protect from the agent's upgrade on, and the agent can still go back.
A log that 805ffc35 has left is checked as before. The CRCs on the wire and in shared memory stay, because they only have to show flipped bits: no tear there leaves a whole older block under a valid header.

**Test.** `an_old_version_of_a_block_with_the_same_crc_is_refused`, `this_version_and_the_last_read_each_others_headers`, and the story `power_cut_replays_an_old_version_of_a_block.py`.

**Cost.** Logged data is hashed twice, and a record's head grows by about five bytes for each block. That was not measured.
