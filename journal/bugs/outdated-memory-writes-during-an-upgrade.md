# Outdated memory wrote during an upgrade

Date: 2027-01-10. Status: fixed. Found by a model, testing the upgrade from 7fea7fea.

**How it showed.** From the first controller of b108e9c6 until `upgrade finish`, a copy of a guest's memory that had since run on was served, and overwrote flushed data.

**Cause.** The field that refused it was dropped at once, while its replacement waited for the finish. A sentence in `retired.txt` was enough to allow that.

**Fix.** The replacement no longer waits, since every running peer has it. A member of the protocol may now go only [one release after it was listed](../additions.md).

**Test.** `the_protocol_extends_the_previous_one` in `lab/formats` applies that rule. The story plays saved memory in a mixed cluster of b108e9c6 and this release, and fails in a build whose last stop waits for the finish again.
