# Eleven of two million walks through an exchange of standbys break a promise

Date: 2027-01-05. Finding: new, in the model of roll calls. Status: open, and not yet shown on the real binary.

## How it showed

`random_walks_through_an_exchange` fails with `TIDEWATER_MODEL_DEPTH=2`. No walk has two writers, serves old data, or leaves a false in-sync mark. Each needs a rollback.

| seeds | what breaks |
| --- | --- |
| 239869, 457341, 690150, 1392268 | A copy on the replacement's host is deleted, although it has acknowledged writes that the recorded owner lacks. In three of these the replacement had been called off. |
| 348118, 859332 | A new owner is lost just after a promotion, the replacement is then called off, and `disk recover` cannot reach every write that is left. |
| 213249, 1141306, 1162089, 1878859, 1958823 | After a waiver or a forced start, a promotion ends in another way than a copy has seen it end. |

## Cause

This has not been worked out. The model's operator can call a replacement off at any time, which the controller may not do, so some of these may be faults of the model.

## Test

`rare_walks_through_an_exchange` in `ownership/tests/roll_call_model` is ignored, and prints each walk.
