# After a restore, a promotion fenced the running guest and let plain exports write

Date: 2027-01-05. Findings: ownership 5 and suspicions 6. Status: fixed. A standby that misses the roll call was [dealt with later](new-unheard-standby-keeps-a-lost-fence.md). Found by the review of 7da652d4.

## How it showed

A change of attachments had reached the standby and not the owner when the registry was restored. After a later promotion the disk had no attachment, its guest got errors, and anybody could write through `follow/`.
The same followed from a `disk attach` while the owner was silent and waived.

## Cause

The registry issued a number that some copy already had for another host. A merge drops such a number, and each list had fenced the other's remaining ones.

## Fix

- A roll call after a cold start takes over the attachments of every replica that answers, and not only the owner's.
- A provisional record issues no number, unless `--force` is given.
- If two lists that both have attachments leave none between them, the merge makes a new one that no guest holds. So the disk stays closed to plain exports.

Putting the generation into the number was rejected. A higher number fences all lower ones that a list lacks, so it would have fenced the silent owner's guest as well.

## Test

`a_restored_record_adopts_an_attachment_that_only_its_standby_has_stored`, `a_provisional_record_issues_no_number_without_force` and
`lists_that_a_restore_has_parted_never_leave_the_disk_to_plain_exports` in `ownership`.

## Cost

A disk with a provisional record cannot get a new attachment without `--force`. It could not be served in that state either.

## What remains

A standby that misses the roll call keeps the fence that the registry has forgotten, and enforces it once it is promoted. It cannot know that the command which made that fence never exited 0.

## Attempts to break it

The finding's own story still failed on a busy machine, because the roll call ended as soon as the owner had answered, a moment before the async standby did. The roll call of a disk that has been attached now gives
its replicas the first 5 s after a restart of the registry. If a replica is down, such a disk's record therefore cannot change for that long. The test is
`a_restored_registry_gives_an_async_standby_time_to_report_its_fences` in the controller's tests.

What remains is a standby that is silent for longer. That was reproduced, and is open as review 50 (`unheard_standby_fences_guest_when_promoted.py`). The guest gets errors, no write is lost, and plain exports stay shut. Adopting the fence when the standby
returns would only fence the same guest sooner. The cure is for a replica to store only the lists that its owner enforces, which needs those lists sent to async standbys too, and a change of the model of fences.
