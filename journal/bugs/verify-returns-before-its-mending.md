# `disk verify` called a copy equal before it was mended

Date: 2027-01-10. Status: fixed. Found by a test that failed once in CI.

**How it showed.** `verify_finds_a_copy_that_has_rotted` failed once with "a rotten copy was called equal". It then passed 385 times in a row, so the cause was found by reading, and shown by giving the move a low limit.

**Cause.** A replica's block that fails its own checksum is sent again, and does not count as a difference. But it still counted as compared, so the owner saw no reason to wait for it. The block nearly always won the race with the answer.

**Fix.** Such a block counts as left out, like any other that is being sent. The owner already waits until those are durable, and otherwise calls the comparison incomplete.

**Test.** The story `damage/verify_returns_before_its_mending.py`.

**Cost.** A verification that finds rot takes one checkpoint longer.
