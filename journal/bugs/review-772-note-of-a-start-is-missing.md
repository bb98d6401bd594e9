# An earlier migration in a full log counted after a reboot, or with `--log-dir`

Date: 2027-01-06. Finding: review 772. Status: fixed. Found by the fixer of review 678, in session 4.

## How it showed

As in [review 678](review-678-earlier-migration-in-a-full-log.md), if the note of the domain's latest start was missing. These two cases were found by reading.

## Cause

The note was only in the run directory, which a reboot empties. The hook is not given the service's options, and so looked only in libvirt's usual directory for logs.

## Fix

The hook also keeps the note in an extended attribute of the log. The service leaves a link to its `--log-dir` in the state directory, which the hook follows.

## Test

`starts::tests::the_note_of_a_start_outlasts_the_run_directory`, and `machines::arrivals::the_hook_notes_a_start_in_the_log_directory_that_the_service_was_given` in the acceptance tests.
The story removes the run directory in place of a reboot, because its full file system is in memory.

## Cost

Each start syncs the domain's log. The note outlasts a reboot only if the full file system takes the attribute, as ext4 and XFS do when it fits in the inode. That was tried only on tmpfs.
