# A dying destination of a relocation took the disk down

**Found by** independent testing of drives.

**How it showed.** The destination died just before the commit, and the whole old directory was not opened again.

**Cause.** `settle` failed if it could not delete the new directory.

**Fix.** The destination holds the copy only once it has answered after the commit, and an unmarked copy is opened even if a marked one cannot be deleted.

**Test.** `lab/defects/drives/dying_destination_of_a_relocation_takes_the_disk_down.py`.

**Cost.** The destination must answer once more after the commit. A directory that cannot be deleted keeps its space.
