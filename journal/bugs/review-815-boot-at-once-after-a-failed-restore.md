# A boot at once after a failed restore is taken for the rest of that restore

Date: 2027-01-06. Finding: review 815. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says.

Found by a tester of the fix of review 812, in session 4.

## How it showed

As in [review 812](review-812-boot-after-a-failed-restore.md), but with `virsh restore FILE || virsh start VM`, so that the boot followed at once.

## Cause

The hook's first call for a restore notes that the machine runs. Until a report corrects that, a boot is taken for the second call, and keeps the lineage's sources.

## What might fix it

No fix has been tried, because it was found at the end of the last session. A fix of [review 814](review-814-memory-is-restored-twice.md) might cover it too.
