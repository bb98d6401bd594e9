# A return waits for a third host that has died

Date: 2027-01-06. Finding: review 761. Status: fixed.

Found by the tester of the fix for review 140, in session 4. That fix had caused it.

## How it showed

A host died while it compared a stale imported file with its digest. The disk's next host was evacuated too, and the return to that host never started.

## Cause

A return waited while any retired copy of the disk was reported to be comparing. A dead host's last report stays.

## Fix

It waits only for the host to which it is about to send the disk or its standby (`controller/reconciler/planning.rs`).

## Test

`a_return_does_not_wait_for_the_comparison_of_another_host`, in the controller's `evacuations.rs`. It and the story were seen to fail without the fix.
The two waits of review 140 had no test. They now have `a_host_is_safe_and_gets_its_disk_back_once_it_has_read_the_imported_file` in that file, and `nothing_waits_for_a_reading_that_has_stalled` in `import_digest.rs`.

## Cost

None.
