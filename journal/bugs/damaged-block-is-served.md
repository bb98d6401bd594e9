# A block that a drive had changed was served as right

Date: 2027-01-09. Found by: a review of the known issues. Status: fixed.

**How it showed.** One bit flipped in an owner, in a standby or in a held move's destination. The guest read it with no error.

**Cause.** Images had no checksums.

**Fix.** Every block has one, and a mismatch is repaired from another copy or is an error. [checksums](../checksums.md) has the design, the cost, and the blocks that a crash leaves unchecked.

**Tests.** `lab/simulation/tests/checksums.rs`, `checksums.rs` in lab/acceptance, torture's `--mix flips`, and `damaged_block_is_served.py` in lab/defects.
