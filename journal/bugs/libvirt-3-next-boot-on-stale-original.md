# An adoption left the next boot on the stale original

Date: 2027-01-05. Finding: libvirt 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

The stored definition had a disk's image under another target than the running domain, as it does after a change of bus. `vm adopt` exited 0, and the next boot used the
original, which lacked everything since the adoption.

## Cause

Every check was skipped for a target that the stored definition lacked, and there was then nothing to rewrite.

## Fix

A disk is refused unless the stored definition has its storage under the same target, and under no other. That is checked at the start and before each switch.
An adoption completes only if, at its end, the running domain and the stored definition have every target on its new disk.

## Test

`a_disk_that_the_stored_definition_has_under_another_target_or_not_at_all_is_refused` and `an_adoption_does_not_complete_unless_the_stored_definition_uses_its_disk` in `crates/libvirt`.
The scenarios `adoption::a_renamed_target_is_not_left_stale` and `adoption::a_bus_that_was_changed_after_a_refusal_is_not_left_stale` pass.

## Cost

A disk that was hot-plugged must be added to the stored definition, or detached, before its VM can be adopted.

## Attempts to break it

The checks were read against a renamed target, a disk that the stored definition has twice, and a definition that changes during the copy. They run again just before each switch, and nothing got round them.
