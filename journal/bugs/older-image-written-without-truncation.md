# An older image that is written without truncation

Date: 2027-01-10. Status: fixed after a kill. After a power cut it is [a limit](../limits.md#an-older-image-that-is-written-without-truncation).

## How it showed

An agent was killed, and `dd conv=notrunc` wrote an older image into its file. The blocks of the last 2 s of writes were served in their old version, with no alert.

## Cause

Shared memory listed only the numbers of the blocks whose checksums had yet to be logged, so recovery took those blocks as they were. A disk with over 32,000 writes a second overflowed the list, and then all its open regions were taken so.

## Fix

The list now has each change of a checksum, and each write that is under way with the checksums that it will give (`volume/checksums/written.rs`). After a kill the older blocks therefore fail, as any damage does, and a standby repairs them.
A write that finds the list nearly full first settles the checksums, so it no longer overflows.

A kill may tear a block whose write is under way, and no checksum recognizes a torn block. Such a block is still taken as it is, unless the image was changed over 100 ms after the last write began. It must then be the old block or the new one
(`volume/checksums/after_kill.rs`). A clock that misleads there costs at worst a torn block whose write was never answered.

The first try trusted the list whenever the witness knew of no other mount. A new test in the simulation then found a sound block called damaged, after a failed flush in a cache with no known identity. The list now counts only in the very same cache.
A review then killed an agent in a long trim, on a file system that must write its zeroes, and got 22 MiB of false damage. Only holes had counted as the trim's work. Its blocks are now read, up to 256 MiB.

## Tests

The story is `durability/restore_that_no_time_shows.py edited notrunc`, and `kill_in_a_long_trim.py` and `kills_damage_no_block.py` look for false damage. The tests are `an_older_image_that_is_written_over_a_killed_owners_without_truncation_is_not_served`, `a_write_that_has_ended_keeps_its_checksum_through_kills`,
`no_kill_after_a_failed_sync_makes_a_sound_block_look_bad` and `a_block_that_was_being_written_is_taken_as_it_is_only_if_nothing_has_written_since`.

## Cost

A write of 4 KiB takes 24 bytes of shared memory for about 2 s, where it took 8. A kill now costs fewer checksums than before.
