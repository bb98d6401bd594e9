# A flipped bit passed for a rollback

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed unless the guest was writing at the crash.

**How it showed.** A bit flipped in the block that a lone disk's guest had written last, and the power was cut. The copy was quarantined, as at 805ffc35, and `disk recover` from it served the damage.

**Cause.** That block is the sample by which an older image is recognized. An older image may differ from it in just one bit too, so the sample cannot tell the two apart. The checksums of such an image are removed, because every block
that was written since would fail them.

**Fix.** A wrong sample counts as damage if three things hold (`Checksums::explain`). The image's last change is earlier than the last write to `sums.log`, so no program has put another image there since. The sampled block fails its
checksum. And no block is unproven, so even an older image that a wrong clock has let pass gives only errors, and never old data.

**Test.** `flipped_bit_passes_for_a_rollback.py` in lab/defects.

**Cost.** `sums.log` is read twice when a sample is wrong.

**What remains.** A crash leaves the blocks that the guest was writing unproven, and the image's time later than the log's. An older image that was copied over the same file then looks just like damage, and its unproven blocks would be
served as they are. So that copy is still quarantined. Its checksums could be kept, but `disk recover` from a real rollback would then fail at every old block. The files hold nothing that tells the two apart, so one of those recoveries must suffer. That was not tried. The story's argument `busy` is expected to fail.
