# A return completed onto an image that had changed

Date: 2027-01-05. Findings: mirror 11 and durability 1. Status: fixed.

Found by the review of 7da652d4.

## How it showed

A block of a retired image changed while its host was away. Either the drive damaged it, or a program wrote it and a power cut undid the file's times. The return sent only the guest's
changes, said `completed`, and served the wrong block.

## Cause

The image was judged by its inode and its time of change, and was never read.

## Fix

A replica that takes over a retired copy's image starts with no checkpoint, so its first pass compares every block by hash. Only the blocks that differ are sent. The guest runs at the
source meanwhile, and `evacuation return --hold` does the reading ahead of the handoff. A comparison while the image waits would not do, because it can change afterwards.

A change record cannot shorten that comparison, so owners no longer keep one for a retired copy. The final checkpoint now only decides whether an imported file may be written again.

## Test

`a_return_repairs_an_image_whose_change_a_power_cut_has_hidden`, in `lab/acceptance/tests/acceptance/returns.rs`, fails on 19d6aebb. Three tests in `lab/simulation/tests/returns.rs` required
that only the recorded blocks be read. They now damage another block, and require an equal copy, each block's hash exactly once, and as data exactly the blocks that differ.
The acceptance tests used to count the change records that were used. They now allow a return the blocks that differed, a 256th of the source's data, and 12 KiB for its frames. No report
counts a standby's bytes, so those tests ask the kernel.

The mutant `unsynced-final-checkpoint` is caught by `a_final_checkpoint_still_fits_its_image_after_a_power_cut`, because an imported disk would otherwise not return into its file.
`any-change-record` and `final-checkpoint-in-catch-up` are gone, together with the code that they changed. `old-image-not-compared` and `old-image-sent-whole` take their place.

## Cost

A return reads all of the disk's data at both ends, and sends a 256th of it as hashes. In earlier runs at 1 Gb/s such a return took 0.27 of the time of a whole copy, where one with a change
record took 0.025. [Measured again](../earlier-performance.md#what-the-fixes-for-correctness-have-cost) at half of that size, it takes 0.18, which misses the target of 0.1. In exchange, an evacuated guest no longer has its writes tracked for a day. No format has changed.

## What is left

After that power cut the return still took the imported file for untouched, which was fixed later as [review 140](review-140-return-overwrites-edited-file.md).

## The story since final checkpoints went

The story waited for the file `final-checkpoint` before it damaged the old image. That file no longer exists, so it waits for `host wait --safe`. Its damage and its check are the same, and it still shows the defect on 7da652d4.
