# An owner that was slow to take its writes back did not say why its disk was down

Date: 2027-01-06. Finding: review 321. Status: fixed. Found by a tester of the fixes of review 230 and 233, in session 2.

## How it showed

An owner lost power just after it had sent 32 MiB to its asynchronous standby, whose rack had a cap of 200 KB/s. The disk stayed down after the reboot. The only alert was `standby_lag`, which gives no command.

## Cause

The owner reported only a read that had failed. A cap limits what leaves a rack, so writes can come back far more slowly than they went.

## Fix

After 5 s of reading, the owner raises `copy_error` with the reason and the command that ends the wait. It goes on reading.

## Test

`reverted_devices::an_owner_that_is_slow_to_take_its_writes_back_says_how_to_end_the_wait` in `lab/acceptance`. It failed without the fix.

## Cost

None. The wait itself is the cost of [ownership 13](ownership-13-last-flush-undone-on-standby.md).
