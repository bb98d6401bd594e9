# A verification calls a copy equal although it has left blocks out

Date: 2027-01-09. Found by: a review of the known issues. Status: fixed.

**How it shows.** `disk verify` exits 0 for a replica that is still being sent blocks, whatever those hold. Only `bytes_compared` is lower. The blocks are replaced before the replica can take the disk.

**Cause.** A verification leaves out dirty blocks, and those that the first pass has not reached.

**Fix.** The owner waits up to ten seconds until the replica durably has what was left out, so a busy disk still passes. Otherwise the result has `is_incomplete`, and the command exits 1.

**Test.** `verify_calls_an_uncompared_copy_equal.py`. Its move is now five times as slow, because a copy that ends within the wait is rightly called equal.

**Cost.** A verification of a busy disk takes one more checkpoint, also before a promotion.
