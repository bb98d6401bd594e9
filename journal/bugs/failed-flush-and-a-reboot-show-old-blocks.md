# A failed flush and a reboot showed a deleted file's data

Date: 2027-01-09. Found by: the fixing of [the same leak without a reboot](failed-flush-shows-a-deleted-disks-data.md). Status: fixed, from `upgrade finish` on.

**How it showed.** A drive failed a flush while its agent was being killed, and the host then rebooted. A guest read another tenant's deleted disk where it had written to holes.

**Cause.** The list of the writes to undo was only in shared memory.

**Fix.** On a drive with a volatile cache, each image has [a durable map of its holes](../new-blocks.md#after-a-reboot), which also saves the shared blocks that are being overwritten.

**Test.** `crates/volume/tests/hole_maps.rs`, and `failed_flush_shows_old_blocks_elsewhere.py kill reboot`. That story had stopped reaching its moment, because opening a region of checksums emptied the drive's cache.
It now writes to each region beforehand, and also checks that this flushed write survives. Without the fix it then found 16,384 wrong sectors, and 32,768 on a thick disk.

**Cost.** A flush that covers a write to a hole takes a second sync. So does a write to a block that has been trimmed since its neighbours were marked, and each write to a shared block.

**What it broke.** The map's sync came between the freeing of a bad block and its replacement, so ext4 gave the same block out for ever. `Image::relocate` now allocates first. `write_to_a_bad_sector_keeps_a_disk_down.py` showed that.
