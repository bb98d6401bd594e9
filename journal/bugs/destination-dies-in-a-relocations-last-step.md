# A destination that dies in a relocation's last step takes the disk down

Date: 2027-01-09. Found by: failing each step of a relocation in turn. Status: fixed.

**How it showed.** The new drive refuses every write just before its directory loses its mark, and the disk is not served. At the four earlier steps the disk goes on.

**Cause.** The old directory was deleted before the new one had first been opened.

**Fix.** The old directory goes last, once the new one has been opened and before that serves. If the new drive fails or hangs first, the copy stays where it was.
The removal of the mark may then have reached that drive or not, and two unmarked directories would keep the disk down. So the old one gets a file that disowns the new one, by its inode and its time of birth.
A file that disowned any other directory was rejected: after a later, successful relocation, a rollback of the old drive would have had the true copy deleted.

**Test.** `relocation_fails_at_each_step.py` with `dead`, `dead revived` and `hang`, and the power cuts in `emptied_drives.rs`.

**Cost.** A guest waits for one more sync of the old drive.

## A race in the story

Its five hosts were one cluster, and met their faults in turn. A disk whose relocation had failed was sometimes moved to a later host's second drive, just before the story killed that drive with the disk's only copy.
That failed one whole run of the suite, and 3 of about 20 runs beside it. The hosts are now cordoned, so each disk has to go on where it is. A second reader noted that this loses the move to another host, so the case `spare` has one that never fails. Giving all hosts their faults first was not enough, since the later power cuts raced in the same way.
