# Any host could take a disk that was being created, with no proof

Date: 2027-01-05. Finding: security 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host began a generation and claimed a disk that another was filling from a template. `disk create` exited 0 (`lab/defects/security/host_takes_disk_being_created.py`).
The same claim won any disk whose owner's copy was lost or written off.

## Cause

A claimant without a proof was believed whenever the recorded owner had no live copy.

## Fix

A claimant needs a proof, unless both the record was made from reports and the claimant's host may have come from an earlier registry. A host's entry says once that it
has no such disk left (`needs_proofs`). While the first copy is being filled, other hosts' unproven copies are ignored, so the creation goes on.

## Test

`a_host_without_proof_gets_no_disk_that_the_registry_has_made` in `crates/ownership/tests/roll_call.rs`. The model's lying host may now take only a record that was made from reports.

## Cost

A copy stores its proof just after it has won its epoch. If it crashes between the two, and the registry is then restored to before that epoch, an operator must start it.
A host's entry has one new field, which is stored only from version 9 on.

## Attempts to break it

A cluster was run with the builds of 7da652d4, at version 9 and at version 8, and was then restored, upgraded and cut off from power in one step. That was followed by a power cut of every
machine, and by the loss of the registry. No disk needed an operator.

Two things were found, and [the first](new-owner-crashes-before-its-proof.md) and [the second](new-alert-offers-a-strangers-copy.md) have since been fixed.

- A new owner stores its proof just after its epoch. If it crashes in between, and the registry is restored before it has claimed another epoch, the disk needs `disk force-start`.
  It did not before this fix (review 61). Storing the proof first would add a sync to every handoff's pause, and would also need the report to take the epoch from the proof.
- A replica has no proof. So a stranger can pose as a standby that the registry has forgotten, and the alert for a disk whose owner is lost then suggests its copy (review 60).
  Passing over such copies would suggest older data whenever the standby is real.
