# A transient VM that had arrived paused gets errors after a restore

Date: 2027-01-06. Finding: review 781. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A paused VM migrated without `--persistent`, and was saved and restored on its new host. When it was resumed, every request failed until it rebooted. No data is lost.
This is the rest of [review 263](review-263-restore-bars-a-vm-that-arrived-paused.md).

## Cause

A transient domain takes its machine with it when it is saved. So the restore counts as a boot that replaces the guest before it, and that bars the attachment which the memory names.

## Why it is open

No fix was built. With the machine, the registry may lose its notes of how the guest found its disks. Without those, keeping the old attachment could also let in memory that is out of date, as in review 645.

## Test

The story is an expected failure.
