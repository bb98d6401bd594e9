# A bad sector in the disk stopped its revert

**Found by** a model, testing snapshots.

**How it showed.** One bad sector in a disk's present data failed the read of a snapshot whose own block was intact. A revert then never ended.

**Cause.** A view read the whole range from the image, before it laid the old blocks over that.

**Fix.** After a failed read, it reads only the parts that no layer has. The image still comes first. Backups, clones and transfers read in the same way.

**Test.** `a_bad_sector_in_the_image_fails_only_the_reads_that_need_it`, and `damage/bad_sector_in_the_disk_stops_its_revert.py`.

**Cost.** None.
