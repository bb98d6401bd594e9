# Saved memory was judged by guesses

Date: 2027-01-08. Findings: review 650, 780, 781, 784, 814 and 815, and finding 1. Status: fixed.

## How it showed

Outdated memory was restored over newer writes, or was restored and got only errors. Sound memory was taken for a boot, and got errors too. A restore just after a migration waited for a verdict that waited for it.

## Cause

Nothing in saved memory's XML said which use of the disks it came from, and nothing told the hook's second call from a boot.

## Fix

The memory carries a stamp, and a restore is a migration from a file. [stamps](../stamps.md) has the design. A restore or a boot on a migration's destination ends that migration itself once the disks are there.

## Tests

In `lab/acceptance/tests/acceptance/machines/saved_memory.rs`, memory is refused after a later boot, after a restore that succeeded, and after a boot that followed a failed one. `handovers.rs` in `lab/hypervisors` does that with real guests.
