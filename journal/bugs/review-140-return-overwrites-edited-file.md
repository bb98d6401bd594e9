# A return overwrites an edit of an imported file

Date: 2027-01-06. Finding: review 140. Status: fixed.

Found by the fixer of durability 1.

## How it shows

Another program writes to an imported file while its disk is away and its agent is down, and flushes with `fdatasync`. The host loses power before the file's times are durable. The return
takes the file for untouched, and replaces those bytes with the disk's. [The disk is right](mirror-11-return-trusts-changed-image.md), and only the other program's write is lost.

## Cause

The file's attributes and the copy's files are exactly what they would be after an ordinary reboot. The return does see that the block differs from the disk, but so does every block that the guest has written since.
Only a record of the file's whole contents can tell the two cases apart.

## Fix

The file's time of change now counts only within one mount (`volume/volume/import_digest.rs`). A retired copy reads its imported file in the background, and stores a digest. After a reboot it reads the file again
as soon as its agent starts. A return writes to the file only if the two digests agree. Otherwise, and if there is no digest or the file cannot be read, the disk gets an image of its own, which is filled from the file.

This is the first attempt below, without its two faults. An evacuation still waits for at most 10 s, and it is `host wait --safe` that waits for the digest and says so. The runbook had always made that
command the condition for a return into the file. A return waits for the second reading before it starts its move, so that reading does not count towards `--give-up`. Nothing waits for a reading that has stalled for 30 s, except a return that has begun.

## Test

`after_a_power_cut_a_disk_returns_into_its_file_only_if_that_has_the_same_contents`, in the acceptance module `returns`. It and the story were seen to fail without the fix.

## Cost

An evacuation of imported disks takes up to 10 s longer. Their host is called safe only once it has read all the data in those files, and after a reboot a return waits for a second reading. At 1 GB/s each takes 17 minutes for a terabyte.
A host that is powered off earlier needs room for a new image, and so does one whose drive has damaged the file. On ZFS and before Linux 6.8 the second reading follows every restart of the agent.
`digest` is a new file, and a copy's report has two new fields.

## The first attempt: a digest

A retired copy read its whole image and stored a digest with its final checkpoint, and the return read the image again before it wrote to it. The story then passed. With 1.5 GiB on a drive
in memory, and a busy machine, one evacuation took 7.2 s instead of 3.3 s, and its return 9.0 s instead of 6.6 s.

It was not kept, because it does not hold for a disk of ordinary size:

- An evacuation ends, and its host is safe to power off, only once the final checkpoints are stored. A prepared evacuation would have to read every imported file first, which is what preparing exists to avoid.
- That wait ends after 10 s, and the host may then be powered off. A file that takes longer to read has no digest. Trusting it leaves the defect. Not trusting it
  breaks the promise that a disk returns into a file that nothing has changed.

Never writing to a file after a reboot breaks that promise too, for every host that has been patched.

## The second attempt: making the time durable

The time is lost because `fdatasync` of an overwrite commits nothing to the file system's journal. Two ways to force that commit were tried on the story's drive, without changing the agent.

- `chattr +S` had no effect. The power cut undid the time on both XFS and ext4.
- A clone of the file (`cp --reflink`) makes every overwrite take new blocks. On XFS the story then passed, and a file that nothing had touched was still returned into. But ext4 has no clones, and a clone must be on the file's own file system.
  It also makes the ordinary reuse of the file need as much space again. Overwriting a file of 260 MiB on a drive of 512 MiB failed with ENOSPC, and left the host full. That needs no fault at all, so it is the worse bug.

## A digest that is taken while the move reads

This design saves the first attempt's extra read only for regions that the guest has not written since the move read them. A prepared evacuation, or a handoff to a standby, has read the file hours or months before.
Every region that the guest has written since must then be read after the handoff, within the same wait, which is the first attempt again. It was not built for that reason.
