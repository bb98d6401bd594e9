# A standby took a flipped bit from its spill

Date: 2027-01-09. Status: fixed, unless the agent restarts in between. Found by independent testing of the core.

**How it showed.** A standby staged a long catch-up in its spill, and its drive flipped a bit there. The block reached the image and got a fresh checksum. After a failover the guest read it with no error.

**Cause.** The spill has no checksums.

**Fix.** The standby keeps a checksum of each staged block in memory (`volume/replica/spill/sums.rs`), and reads the spill back from the drive before it seals it. At a mismatch it drops the catch-up and keeps its point, and the next stream compares hashes.
Checking while the spill is applied would save that read, but the old point is gone by then.

**Test.** `audit/core/standby_takes_a_flipped_bit_from_its_spill.py`.

**Cost.** A spill is read twice, and a write to part of a block reads that block before and after. The checksums take up to 30 MiB. None of this was timed.

**What remains.** Blocks are unchecked if they were staged before the spill was last opened, which the story shows with `restarted`, or beyond the first 16 GiB, or fewer if they are scattered. So is damage between the check and the applying.
A file of checksums beside the spill would close most of that. It was not tried, because it needs a new format and space on a drive that is short of it.
