# Restored files passed for current

Date: 2027-01-09. Status: fixed. A program that does not truncate has [its own entry](older-image-written-without-truncation.md). Found by a review of the known issues.

## How it showed

A backup copied an image, the guest flushed a write, the agent was stopped, and the backup copied the other files. Once that was put back, the disk was served without the write and with no alert, even beside a sync standby that had it.
The checksums did not help, because copied files lose theirs. `durability/restore_that_no_time_shows.py` shows each case.

## Causes and fixes

| cause | fix |
| --- | --- |
| A time in whole seconds, as a plain `tar` keeps it, counted as the image's last time. | Files that were copied must have their times to the millisecond (`volume/image_stamp.rs`). |
| Files from protocol version 9 have no stamp, and were trusted. | Once they have been copied, they are trusted only if the image has the time in `closed`. The file's format tells them from an owner that crashed at the end of a migration, which has no stamp either. |
| An owner that distrusted its image only claimed less. It was served if no controller or replica remembered more, as after the loss of the registry. | The roll call holds the owner's own `furthest` against such a claim (`ownership/roll_call/verdict.rs`). |

The first try also accused an image whose time alone was rounded down, as a program may do after reading it. An existing test forbids that, so the image must now be another file, or the identity have been touched too.

## Tests

The story with `seconds`, `unstamped` and `forgotten`, `a_time_in_whole_seconds_does_not_prove_an_image_to_be_the_latest`, and `an_owner_that_distrusts_its_image_waits_although_nobody_remembers_its_writes`.

## Cost

A stopped agent's files that are moved with a plain `tar` or `scp -p` need `disk force-start`, unless a sync standby rebuilds them. So do files that a backup program gives rounded times after reading them all.

## An image that alone is overwritten after a crash

After a crash, a program writes an older image into the same file, with a new time or one in the second of the last write, and touches nothing else. The copy keeps its checksums, so they judge most old blocks. Those that the crash has left open were served as they are:
the writes of the last 2 s, or of a lone disk's last 32 s. The story shows that with `edited`.

The image now has [a seal](../provenance.md), which is the third option here. `an_older_image_that_alone_is_copied_over_a_killed_owners_is_noticed` tests it. The others were not built.

| option | drawback |
| --- | --- |
| Accuse an image that was written long after the agent's last sign of life | A step of the clock would make a sound disk wait after a plain crash. |
| Note in shared memory when the last write ended | It says nothing after a power cut, or if a write was under way, and a busy disk always has one. |
| Keep a block allocated past the image's end, which `cp` frees | A program that does not truncate passes. |
| Log each block's checksum before it is written | It would be exact, and is the next thing to try. [It needs a sync for a lone disk's writes](../checksums.md#the-options). |
