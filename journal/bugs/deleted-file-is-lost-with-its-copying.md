# A deleted file was lost with its copying

Date: 2027-01-10. Status: fixed.

**How it showed.** A disk was still in the file that version 9 had imported, and its drive was too full for a copy. The operator made room by deleting the file, and the disk was gone. 7fea7fea kept such a
file open. There were two more cases. A file that was *replaced* while it was copied cost the finished copy, and the new file was judged in its place. `disk import` threw away a complete copy of a file that
had been deleted meanwhile, because a deletion changes the same time as a hidden write.

**Cause.** Each try opened the file by its name, and nothing held it between two tries.

**Fix.** Once the file has passed its checks, the copy's directory holds it (`storage/local/held_file.rs`), and its path stands for that file in every later question. It gets a hard link in that directory, or
beside itself if it is on another mount, so it also outlasts a crash, which it did not in 7fea7fea. In the second case the agent keeps it open too, and says so if that is all that is left. An import accepts
a file that has lost its last name and kept the time of its last write, with `--move` too.

**Test.** `a_file_that_is_deleted_or_replaced_after_a_failed_copying_is_still_copied`, `a_deleted_file_outlasts_a_power_cut_in_its_copying`, `a_file_that_is_deleted_while_it_is_copied_still_becomes_the_disk`, and
the story `upgrades/deleted_file_is_lost_with_its_copying.py`.

**Cost.** Deleting the file frees no space until the disk has its own image or is deleted. A file on another mount whose whole directory is deleted lasts only as long as its agent, since Linux can give
no name to a file that has lost its last. An import that fails for another reason does not bring back a file that its operator has deleted, since no disk ever held it. An import no longer notices a program
that ignores locks, writes, puts the time back and then deletes the file. If 7fea7fea is put back before the copying ends, and the file is then replaced by a copy of itself, the next upgrade finds the
older one and quarantines the copy. The operator's file is whole then.
