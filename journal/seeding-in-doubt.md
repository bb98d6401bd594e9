# An owner that has lost its sync standby seeds no other replica

Date: 2027-01-04. Status: in force.

## The problem

A torture run (seed 1790463545) reported `InconsistentPoint` 1,838 times, the first on a standby's
image. Times are seconds into the run.

| Time | Event |
| --- | --- |
| 17.8 | The owner, dogwood, is paused at epoch 38. |
| 19.4 | Its sync standby, ash, takes the disk at epoch 39. A guest flushes a write there at 20.4. |
| 22.1 | Ash is cut off, and then the registry is restored from a backup that lists a standby on cedar. |
| 24.6 | Dogwood resumes with its gate open, and the restored registry names it as the owner. |
| 24.7 | Dogwood asks for an epoch in order to drop ash. It gets none, because ash may have taken the disk. |
| 25.0 | The standby on cedar is long gone, so the controller orders a new one. Dogwood seeds it. |
| 29.4 | Cedar serves an image that has a write sent at 22.2, and lacks the one that was flushed at 20.4. |
| 29.5 | Ash reports and is adopted. It acknowledges that write, and seeds cedar again. |

Dogwood acknowledged nothing, and the live disk lost nothing. But an owner puts a write in its image
before its standby confirms it, so dogwood's image was no point of the disk. [overtaken-owners](overtaken-owners.md)
stopped `disk recover` from using such an image, and missed that a stream also gives it away.

## Options

1. Have a restored registry order no replica while the record lists possible owners. The record gained
   that list 82 ms after it named dogwood, so this leaves a window. It also does nothing for a
   rollback of the store that nobody has noticed.
2. Seal no recovery point beyond what the sync standby has confirmed. This is the most complete rule.
   But a seed reads the live image, so every stream would have to wait for another stream's
   acknowledgements. It was not tried.
3. Start no stream to another replica while the standby that guests wait for is lost. This was chosen.
   The owner can decide it alone, and it adds nothing to a write or a handoff.

The rule is `CopyMachine::may_start_stream`. The owner holds back until the standby answers again, or
until it wins an epoch, which proves that the standby did not take the disk or that an operator has
accepted the loss. Guests' writes wait for the same two events, so no stream waits longer than they do.
An owner that has restarted already starts no stream before it has won an epoch.

`an_owner_that_outlived_a_forgotten_promotion_seeds_no_standby` reproduces the run. Without the rule,
cedar serves the write that was never acknowledged. The torture run was not repeated.

## Why roll calls do not replace the rule

A restored registry now withholds a record until a roll call has settled it, so the run above would wait for ash even without the rule.
Removing the rule was considered on 2027-01-05, and rejected by reading the code. If an operator waives both dogwood and ash, the record
becomes provisional, and agents are shown it. When dogwood resumes, it can receive that record before its own report has led to another
roll call. Its gate is still open, so only this rule keeps it from seeding cedar. No test reproduces that case.

## What is left

The rule does not stop a stream that is running already. Besides the sync standby, such a stream goes to
a move's destination, which serves no reader, or to a standby's replacement. By reading, a replacement
can be sent an overtaken owner's late writes until the new owner connects to it. That needs a promotion
while the standby is being moved, and has not been seen. Option 2 would close it.
