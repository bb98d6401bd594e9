# An owner served before it had stored the proof of its epoch

Date: 2027-01-08. Finding: review 1321. Status: fixed.

`a_killed_owner_waits_for_its_standby_when_a_rollback_of_the_store_leaves_no_trace` failed once, at a load of 640. A promoted standby took a write and was killed, and the registry was rolled back.
Every host returned, and the disk waited because its owner "cannot prove it".

Every owner stored its proof only after opening its gate, to keep two syncs out of a handoff's pause. [Review 61](new-owner-crashes-before-its-proof.md) lets the source vouch for it meanwhile.
But after a failover or a restart nobody can.

| option | verdict |
| --- | --- |
| Have the tests wait for the proof | Users would keep the gap. |
| Believe any standby that was in sync | One host's word could then take a disk from its owner. |
| **Store the proof before the gate first opens, except in a handoff** | Chosen. A start or a failover waits for two syncs that used to follow it. |

The story is `failovers/promoted_owner_serves_before_storing_its_proof.py`.
