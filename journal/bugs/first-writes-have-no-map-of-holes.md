# A new copy's first writes had no map of holes

Date: 2027-01-10. Status: fixed. Found by a review of the known issues.

**How it showed.** By reading. A failed flush and a crash could leave the drive's earlier contents in the blocks that a new copy had written first. Those may be another tenant's.

**Cause.** [The map](../new-blocks.md#after-a-reboot) began with the first log of checksums, which the background upkeep writes. A guest or a stream could write before that.

**Fix.** The first write that opens a block begins the map, if there is no log yet (`Checksums::append`). An image that was filled has its log from the start.

**Test.** `the_first_write_with_checksums_shuts_out_the_versions_that_keep_no_map_of_holes` shows that the step comes before the write. No test has a drive fail in that moment.
