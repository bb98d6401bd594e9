# A relocation committed onto a retired drive

**Found by** independent testing of drives.

**How it showed.** The destination of a relocation showed no copy, so it could be retired without `--force`. The agent then erased the identity on the sound drive, and the disk was lost.

**Cause.** The controller did not count a destination as needed, and the agent committed without asking whether that was still in use.

**Fix.** `awaits_relocation` makes the drive needed. The agent checks the destination before the commit and again after it, and gives the old directory its identity back if the drive was lost in between. That costs the waiting guest one more sync.

**Test.** `lab/defects/drives/relocation_commits_onto_a_retired_drive.py`.
