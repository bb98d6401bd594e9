# A destination that dies in a relocation's last step takes the disk down

Date: 2027-01-09. Found by: failing each step of a relocation in turn. Status: open.

**How it shows.** The new drive refuses every write just before its directory loses its mark, and the disk is not served. At the four earlier steps the disk goes on.

**Cause.** The old directory is deleted before the new one has first been opened.

**Fix.** None has been tried.

**Test.** `relocation_fails_at_each_step.py dead` is expected to fail.
