# A disk needed an operator after its new owner had crashed before storing its proof

Date: 2027-01-05. Finding: review 61. Status: fixed. Found in an attempt to break the fix of security 4.

## How it showed

A move's destination crashed just after it had stored its epoch, and the registry was restored from before the move. Every host returned, and the disk waited for an operator.

## Cause

The proof is stored after the epoch, to keep a sync out of the handoff's pause. Without it, the new owner looked like a host that lies.

## Fix

The source vouches for it. A claimant needs no proof if every host has answered, and a proven owner of the epoch before is stale, had closed its gate for a handoff, and has noted the claimant. Every other replica that it has noted
must show that it never owned the disk.

## Test

`a_new_owner_without_its_proof_is_believed_if_its_source_can_have_had_no_other_successor` in `crates/ownership/tests/roll_call.rs`. It failed with the fix switched off. The model has walks in which one host lacks its proofs.
Its lying host may now get the disk, but only through a copy that really has asked for it.

## Cost

None. An operator is still needed if the source has not learnt that it lost the disk, or another of its replicas has rebooted.
