# Evacuations and rollouts waited for a copy that does not exist

Date: 2027-01-08. Finding: review 1110. Status: fixed. Found by [torture's rollouts](../torture-rollouts.md). An evacuation of 14f354d1 waits too.

A cold start of the registry gives up a creation of which its host has no trace. The record then names an owner that does not exist, and every order waited for that to serve.

Deleting such a disk, or making it again, would bring [review 240](review-240-restore-makes-a-used-disk-again.md) back. So the record and its alert stay, but no order moves the disk and no host stays on for it.
That holds only while no copy is listed or reported, and the host has all its drives. A disk that is known to have had an owner still holds its host.

The first try left the disk out of a put's homes, and it came back as a companion of its VM's other disk. The story's `rollout vm` showed that.

The test is `a_disk_that_is_uninitialized_in_the_backup_is_not_made_again_though_no_copy_is_left`.
