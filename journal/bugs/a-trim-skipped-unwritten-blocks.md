# A trim skipped blocks that were never written

Date: 2027-01-08. Status: fixed.

On a busy machine, `a_clone_that_is_made_thick_shares_no_block_and_frees_space_once_it_is_thin_again` trimmed a thin disk for two minutes and freed nothing. Its first trim had reached the agent before the news that the disk was thin.
That trim zeroed the blocks in place. Such blocks look like a hole to `SEEK_DATA`, and a trim of a hole was skipped.

So the race only showed a plain defect: after `disk provision --thin`, no trim freed a range that the guest had never written, or had trimmed before. A trim now also asks `FIEMAP` whether a hole takes space.
Remembering that the image had been thick would have saved that call, but not outlasted a restart. The test now always trims once while the disk is thick.
