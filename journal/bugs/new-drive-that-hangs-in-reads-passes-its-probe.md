# A drive that hung only in reads passed its probe

Date: 2027-01-10. Found by a failure of the suite. Status: fixed.

**How it showed.** In `an_owners_drive_that_hangs_in_the_comparison_raises_an_alert`, a move was admitted and never began. Only `move_stuck` fired, which blamed the network.

**Cause.** This is from reading, and the failure was not reproduced. The probe was a durable write, which hangs on such a drive only if the file system must first read something. And a source was probed only once its task had begun the move, which may itself need a read.

**Fix.** The probe also reads the drive's label, past the page cache. A source is probed from the moment that its record admits the move.

**Test.** That test, which no longer depends on what the file system has cached. It costs one read in five seconds during a move.
