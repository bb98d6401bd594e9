# An owner claimed epochs for ever while the registry was slow

Date: 2027-01-06. Finding: review 446. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

Each commit took 3 s. A sync standby died, and its owner claimed an epoch in order to go on alone. It won 29 epochs in 90 s, and the guest's write was never answered.

## Cause

An agent gave up on a compare-and-swap after a fixed 2.5 s. The claim took effect all the same, so its repetition lost, and the owner had to claim the next epoch.

## Fix

After a timeout, the compare-and-swaps of the next minute get twice as long, up to 20 s. A try gets the extra time only while its controller answers health checks, so a dead or cut-off controller is left as soon as before.

## Test

`a_claim_that_is_repeated_gets_its_answer_from_a_slow_registry` in `crates/api`, which was seen to fail without the fix.

## Cost

If several responses in a row are lost while their only controller stays healthy, the later ones are waited for longer.
