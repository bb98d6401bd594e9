# A verification calls a copy equal although it has left blocks out

Date: 2027-01-09. Found by: a review of the known issues. Status: open.

**How it shows.** `disk verify` exits 0 for a replica that is still being sent blocks, whatever those hold. Only `bytes_compared` is lower. The blocks are replaced before the replica can take the disk.

**Cause.** A verification leaves out dirty blocks, and those that the first pass has not reached.

**Fix.** None has been tried. A refusal would fail every verification of a busy disk, so the result should instead say that it is incomplete.

**Test.** `verify_calls_an_uncompared_copy_equal.py` in lab/defects is expected to fail.
