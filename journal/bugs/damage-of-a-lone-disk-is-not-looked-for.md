# Nothing looked for the damage of a lone disk

Date: 2027-01-10. Status: fixed.

**How it showed.** A bit had flipped in a disk with no replica. `disk verify` exited 0, and no scrub ever read the block.

**Cause.** Both are older than the checksums, and only compared copies.

**Fix.** An owner that has no replica reads its data instead, in the same parts and at the same pace (`agent/copy/verify.rs`). A block that fails is listed as it is for any reader, so it raises `copy_error`, and `disk verify` exits 1.

**Test.** `a_verification_or_a_scrub_finds_the_damage_of_a_disk_that_has_no_replica`, and `damage/verify_passes_a_damaged_lone_disk.py`.

**Cost.** Every disk is now read once in 30 days. A host still scrubs one disk at a time, so the others' turns come later on a host with more than 52 TB.
