# The crash of its source started a snapshot's copy over

**Found by** a model, checking the promises.

**How it showed.** After its source had been killed, a move sent again the 100 MiB of a snapshot that had arrived.

**Cause.** The destination resumed only the very offer that it had taken, and the source had forgotten that.

**Fix.** The blocks that have come are the snapshot's own, whatever they were a difference from. So a new offer of the same snapshot takes a new anchor and keeps them. Nothing is stored, so a crash of the destination still starts over.

**Test.** `moves/crash_starts_a_snapshots_copy_over.py source`. The simulation's owners now forget their offers at random.

**Cost.** None.
