# A flipped bit passed for a rollback

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed. If the guest was writing at the crash, the copy is still quarantined.

**How it showed.** A bit flipped in the block that a lone disk's guest had written last, and the power was cut. The copy was quarantined, as at 805ffc35, and `disk recover` from it served the damage.

**Cause.** That block is the sample by which an older image is recognized. An older image may differ from it in just one bit too, so the sample cannot tell the two apart. The checksums of such an image are removed, because every block
that was written since would fail them.

**Fix.** A wrong sample counts as damage if three things hold (`Checksums::explain`). The image's last change is earlier than the last write to `sums.log`, so no program has put another image there since. The sampled block fails its
checksum. And no block is unproven, so even an older image that a wrong clock has let pass gives only errors, and never old data.

**Test.** `flipped_bit_passes_for_a_rollback.py` in lab/defects.

**Cost.** `sums.log` is read twice when a sample is wrong.

**What remains.** A crash leaves the blocks that the guest was writing unproven, and the image's time later than the log's. An older image that was copied over the same file then looks just like damage, and its unproven blocks would be
served as they are. So that copy is still quarantined.

It now keeps its checksums, and the wrong sample's block is listed as damaged even if the crash has cost it its own. So `disk recover` gives an error for just that block. A recovery from a real rollback would then fail at every old block,
so the checksums still go if [other evidence](../provenance.md) shows that a program has put the image back. The tests are `a_quarantined_copy_keeps_its_checksums_and_its_wrong_sample_stays_bad`, and the story with `busy`. That story used to
count any quarantine as the defect. It now accepts one, and checks every block of the recovered disk.
