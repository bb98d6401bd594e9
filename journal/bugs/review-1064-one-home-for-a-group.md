# A return knew one home for each group

Date: 2027-01-08. Finding: review 1064. Status: fixed.

Homes were stored by group, because the scheduler moves whole groups. Teaching it homes for single disks would have split its groups, for a rare case.
Instead each journey also notes where its disks were. Once the scheduler has nothing left to do, one more intent for each group sends its strays home, and the scheduler forgets that group's home.

The test is `every_disk_returns_to_its_own_host_even_if_that_is_prepared_or_its_vm_has_changed`.
