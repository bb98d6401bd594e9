# A template's snapshot had no bound on its memory

Date: 2027-01-05. Finding: exports 13. Status: open, and bounded.

## How it showed

While a busy template was copied, its agent grew by 18 to 27 MiB for each GiB that the guest overwrote in blocks of 4 KiB.
Found by the review of 7da652d4.

## Cause

A snapshot appends old data to a file, and kept an entry in memory for each piece. The snapshots of templates and of recoveries have no limit on their size.

## Fix

A snapshot lists about 16,384 pieces at most. It saves later ones in a sparse file, each at its offset in the disk, which needs no list. That holds for every kind of snapshot.
It also reads at most 128 pieces at a time.

## Test

`a_frozen_view_stops_growing_in_memory_and_stays_one_instant` in `crates/volume/tests/frozen_view_memory.rs` failed without the fix.
`template_snapshot_memory_grows.py` passed in six runs of six, but with little to spare: the agent's pools of buffers grow by up to 4 MiB under its load, and it allows 6.

## Cost

After its first 16,384 pieces a snapshot saves scattered blocks with a write for each, so a guest's first write to a block is slower. That was not measured.

## Open again

On 2027-01-09 the story failed in three of five runs, on 0f31c232 and later, by 8 to 10 MiB for each GiB. With a template of 4.5 GiB the growth was 14 MiB over 3.4 GiB.
The image's pending checksums are the suspect, and those have a bound, but that was not shown. No fix has been tried, and the story is expected to fail.

## With layers

A view's old blocks are now in [a layer](../history.md), whose index keeps 8,192 places in memory and the rest in a file. The test that counts the view's own allocations still passes, and the story still failed in nine of twelve runs, by 7 to 13 MiB for each GiB.
So the growth is not in the view's structures. The agent goes from 9 threads to 18 while the copy reads, it maps three or four more huge pages of buffers, and one more arena of the allocator reaches 6 to 12 MiB.
With a single arena the story failed by 6 MiB. Smaller steps for the index and for the saving, and reads that drop each old block at once, changed nothing, and were left out.

A count of every live allocation, by its size, shows where it goes. From the first to the last third of the load, what was in use grew by 2.6 MiB, and the allocator's free space by 2 MiB.
The buffers of single pages rose from 6 to 11.5 MiB as the saving began, because a slower guest has more writes staged, and then stood still. Of a heap of 47 MiB, 27 were free.
The likely cause is that each such page is allocated with an alignment of 4 KiB, which leaves a gap as large beside it. To cut them from slabs, as the larger buffers are (`device/buffer.rs`), has not been tried.

## With slabs

Single pages now come from slabs, and an agent frees those that it has not used for 2 s (`device/pages.rs`). The story then passed in five runs of six, and failed in the other by 6 MiB for each GiB.
So it stays listed, and seldom shows.

The rest does not grow in step with the writes. With a template of 4.5 GiB the agent had 55, 60, 62 and 63 MiB in the four quarters of the load. The mappings of the process show where: the slabs and the huge pages stand still, and
each new helper thread that saves old blocks takes another arena of the allocator, which then keeps about 2 MiB. There are at most 16 arenas. Trimming their tops at 256 KiB changed little.
Saving on one thread for each disk would end that, and has not been tried.
