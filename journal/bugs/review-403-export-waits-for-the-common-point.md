# Opening the export of a protected VM's standby took seconds on a slow machine

Date: 2027-01-06. Finding: review 403. Status: fixed.

## How it showed

`the_standbys_of_whole_vms_keep_a_point_in_common_under_faults` reported `NoRecovery`, "no image is new", in CI with seed 2345058757. The VM had a new common point 11 s after the faults. But the test then opens each of the
four exports twice before it runs `vm recover`, and that step took 18 s. The same seed showed it again on half a core. An export that takes more than 4 s to open is refused.
Found by the torture test in CI, after session 2.

## Cause

Each connection took the lock of the VM's standbys, and moved the common point on before it opened it. One such step stores a pin and releases one on every standby, each with a sync. When that takes longer than the
250 ms between two cuts, the streams hold the lock without a pause. A reader then waited for their steps, and made another of its own.

## Fix

While the lock is taken, an export opens the last common point that was found under it (`StandbyGroup::open_one`). That point never goes back, and is at least as new as the lag that is shown.
Exports of standbys whose streams have stopped, and `vm recover`, take the lock as before.

## Test

`a_reader_does_not_wait_while_the_common_point_is_being_moved_on` in `lab/simulation/tests/promoted_pins.rs`, which failed without the fix. The story depends on timing, and showed the defect in two of three runs.

## Cost

An export that is opened during such a step shows the point before it. It still waits for its own standby's share of the step.
