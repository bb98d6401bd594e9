# A move back gave up while its destination kept trimmed blocks

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

**How it showed.** A move back after a large trim failed "without contact", although both hosts were up.

**Cause.** Since [damage-replaces-a-sound-copy](damage-replaces-a-sound-copy.md), one frame can have the destination copy any amount of data aside. Its `Busy` replies do not count as contact, because a drive that hangs sends those too.

**Fix.** A replica that has read more since its last reply sends `Comparing` instead, which counts. Both agents must have version 11.
Bounding the frame was rejected: the sender does not know how much data its peer has in a hole, and pieces small enough for a slow drive would make millions of frames.

**Test.** `move_back_gives_up_while_trimmed_blocks_are_kept.py` in lab/defects.

**Cost.** The stream has a new reply, which needs version 11 at both ends.
