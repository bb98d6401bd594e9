# A guest that migrated while an adoption had it paused stayed paused

Date: 2027-01-05. Finding: libvirt 24. Status: fixed. Found by the review of 7da652d4.

## How it showed

A `vm move` began during the switch of the last disk. The guest arrived paused, and nothing resumed it.

## Cause

Neither the planner nor the hook knew that an adoption is an obstacle to a migration.

## Fix

The planner waits until the adoption has ended, and says so. The hook refuses a migration meanwhile.

## Test

`a_vm_that_is_being_adopted_is_not_let_into_another_host` in the controller's API tests. The scenario `adoption::a_guest_that_migrates_during_its_switch_runs_again` passes.

## Cost

An evacuation waits for an adoption on its host, unless that is cancelled.

## Attempts to break it

The planner and the hook were read for a migration during a cancellation. The adoption counts as under way until the service has confirmed its end, so both still refuse.
