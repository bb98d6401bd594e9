# A failed migration resumed a VM that had been restored paused since the latest report

Date: 2027-01-06. Finding: review 770. Status: fixed. Found by a tester of the fix of review 613, in session 4.

## How it showed

As in [review 613](review-613-failed-migration-resumes-an-unwatched-vm.md), but the service had been stopped only a few seconds before the migration began.

## Cause

The service's last report is believed for ten seconds, and had the guest as running. The entry's note of the restore was read only after that time.

## Fix

The note counts whether or not there is a recent report. The next report clears it, if that has the guest as running.

## Test

`machines::arrivals::a_guest_that_was_restored_since_the_latest_report_stays_paused_after_a_failed_migration` in the acceptance tests.

## Cost

If a migration begins between a restore or a resume and the next report, and its failure leaves the guest stopped, that stays so until `virsh resume`.
