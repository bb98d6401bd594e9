# An earlier migration in a domain's log was taken for the present one

Date: 2027-01-06. Finding: review 678. Status: fixed. Suspected in session 3, and reproduced by its fixer in session 4.

## How it showed

The source's log of a domain ended with `reason=migrated`, and its file system was full. The VM ran there again, and a migration's last reply was lost. The old guest resumed, wrote, and was undefined unseen.
The source's service then called the migration a success.

## Cause

The service counts only the ends that follow the log's last `starting up`. But libvirt 11.3 starts a domain even if it cannot write that line.

## Fix

When the hook admits a start, it notes the log's inode and length in the run directory. The service reads only what has been added since.

## Test

`tasks::migration::tests::an_end_from_before_a_start_that_was_not_logged_does_not_count`. The story `lost_reply::an_earlier_migration_in_a_full_log_is_not_taken_for_a_success` failed without the fix.

## Cost

While the log cannot be written, a plain `virsh migrate --undefinesource` may end with a boot of the VM, because nothing shows that it succeeded. The note did not outlast a reboot of the source, and the hook knew
only libvirt's usual directory for logs. That was [review 772](review-772-note-of-a-start-is-missing.md).
