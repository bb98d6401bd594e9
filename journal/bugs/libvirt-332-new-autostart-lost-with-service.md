# `vm move` undoes a new change to the mark for autostart, if the source's libvirt service restarts during the migration

Date: 2027-01-06. Finding: review 332. Status: fixed.

## How it showed

The mark was changed just before `vm move`, and the source's service was restarted while the memory was sent. The VM arrived with its old mark.

Found by a tester of the fix for review 258, in session 2.

## Cause

Only the service's memory had the new mark, until the migration had ended.

## Fix

The orders say which mark the registry has. If the domain's differs, the source reports that, and begins the migration only once the registry has been corrected. The task's result no longer carries the mark.
What is carried over is the mark as it was when the migration began.

## Test

`a_new_mark_for_autostart_outlasts_the_death_of_the_sources_service` in the acceptance tests' `machines/faults.rs`. It failed without the fix.
The story depends on a race with the survey, and did not show the defect in every run.

## Cost

The orders of a libvirt service have the new field `autostart`. Each migration calls `virsh` once more, and waits for one report and one write to the registry if the mark has just been changed.
