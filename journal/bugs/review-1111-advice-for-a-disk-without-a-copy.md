# The alert for a disk without any copy gave advice that could not work

Date: 2027-01-08. Finding: review 1111. Status: fixed. Found by [torture's rollouts](../torture-rollouts.md). 14f354d1 has it too.

A cold start of the registry gives up a creation of which its host has no trace. That is deliberate, because [a disk that was used and lost looks the same](review-240-restore-makes-a-used-disk-again.md).
So the record can be neither made again nor deleted without an operator. But its alert advised `disk recover` from a stale copy, and never named the one command that helps.

If no host is known to have owned the disk, no copy of it is listed or reported, and its host lacks no drive, the alert now says so and advises `disk delete`.

The test is `a_disk_that_is_uninitialized_in_the_backup_is_not_made_again_though_no_copy_is_left`.
