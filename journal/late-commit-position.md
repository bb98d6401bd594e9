# A destination that won a handoff after forgetting its position

Date: 2027-01-04. Status: in force.

**The problem.** Seed 1029 of the simulation failed with "a sound owner is not accused". A destination stored the cutover's checkpoint, sent its
commit and was killed. The source, which had lost its record of that peer, started a new stream from nothing, so the destination forgot its
checkpoint. Then the commit took effect. A destination's position is that of its checkpoint, so the new owner recorded a restart from position
zero, and the standby took that for a rollback. No data was lost, but an agent would have quarantined a sound owner.

| option | why, or why not |
| --- | --- |
| Record no restart when the position is zero | A destination that really was rolled back to before its first checkpoint would go unnoticed. |
| Refuse streams while a commit may be in flight | A restarted destination cannot tell, and a move must be able to go on after a failed handoff. |
| Keep the position whenever a checkpoint is forgotten | It changes what every reseeded replica reports, which this failure does not call for. |
| **Keep it only while the copy has asked for a later epoch than its sender's** | Chosen. The checkpoint stays with the number 0, from which no stream resumes, so no format changes. |

`crates/volume/tests/late_commit.rs` holds the rule.
