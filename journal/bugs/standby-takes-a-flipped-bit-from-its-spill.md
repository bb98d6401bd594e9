# A standby took a flipped bit from its spill

Date: 2027-01-09. Status: fixed, at the second try. Found by independent testing of the core.

**How it showed.** A standby staged a long catch-up in its spill, and its drive flipped a bit there. The block reached the image and got a fresh checksum. After a failover the guest read it with no error.

**Cause.** The spill has no checksums.

**Fix.** The file `spill.sums` has a checksum for each staged block (`volume/replica/spill/sums.rs`), and is synced with the index. The standby reads the spill back from the drive before it seals it. At a mismatch it drops the catch-up
and keeps its point, and the next stream compares hashes. The blocks are checked again as they are applied, when a mismatch costs the point. A pin's undo file is a spill too, and had no checksums at all. Its damage now reads as an error.

At first a comparison's reads of the spill were checked too. The simulation then found sound copies to differ, since a block that was being rewritten at an error can be newer than its checksum. Those reads are unchecked again.
If such a block is found equal and is not sent again, the catch-up is dropped at its seal, which costs only time.

| option | verdict |
| --- | --- |
| Checksums in memory | The first try. It ended at a restart, and at 16 GiB. |
| Drop a spill that is reopened | A restart would cost the whole catch-up, and the bound would stay. |
| The image's `Checksums` | Not built. It syncs its log twice before each batch, and after a crash it takes the open blocks as they are. A spill needs neither, because whatever followed its last checkpoint is sent again. |
| **Eight bytes for each block, at its place in a sparse file** | Chosen. It takes no memory, and a damaged entry counts as none. |

**Test.** `a_flipped_bit_in_a_reopened_spill_stays_out_of_the_image_unless_its_whole_block_is_sent_again`, and `damage/standby_takes_a_flipped_bit_from_its_spill.py`, also with `restarted`.

**Cost.** A spill is read twice, and a write to part of a block reads that block before and after. Each checkpoint of a spill or an undo file takes one more sync. The file takes at most a 512th of the disk's size. None of this was timed.
