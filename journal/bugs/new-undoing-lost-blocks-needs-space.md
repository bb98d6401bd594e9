# A copy could not be opened on a full drive after its file system had been replayed

Date: 2027-01-10. Status: fixed. Found by a chance failure of `an_owner_with_no_room_for_the_writes_it_takes_back_says_to_save_the_standby` under load.

**How it showed.** A file system was shut down, mounted again in the same boot, and filled. The agent said `cannot open a copy` with "No space left on device", and neither served the disk nor asked for help.

**Cause.** When its staged writes outgrow half of the reserve, as they do under load, an owner allocates their blocks before it writes. Those writes are listed as going to unwritten blocks, and are undone with
`FALLOC_FL_ZERO_RANGE`. But the replay had undone the allocation too, so that call had to allocate the whole burst anew, which was more than the reserve gives.

**Fix.** The undoing passes over what is a hole by then (`storage/local/file/undoing.rs`).

**Test.** `undoing_writes_whose_blocks_were_lost_needs_no_space`. A first version shut a real file system down and failed in the same way as the agent, but the next mount sometimes got the stopped file system again. So the test punches the hole itself.

**Cost.** One look at the map of extents for each write that is undone.
