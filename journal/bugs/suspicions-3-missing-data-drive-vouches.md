# A host whose `--data` drive was not mounted counted as having no copy

Date: 2027-01-05. Finding: suspicions 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

The registry and a former owner were rolled back while the true owner's `--data` was missing. The former owner served old data
(`lab/defects/drives/host_with_missing_drive_vouches_for_old_owner.py`).

## Cause

The index of a missing drive is under `--data`. Without it the host could not list the copy, and its report still counted as a full answer.

## Fix

A host that has a missing drive and an unlabelled `--data` is silent for any roll call that needs every host. The wait names it and says why.

## Test

`a_host_without_the_index_of_its_missing_drive_is_waited_for` in `crates/controller/tests/api/waits.rs`.

## Cost

After a cold start, rebooted owners wait until that drive is back or retired, or until the host is stopped and waived.

## Attempts to break it

The scripts were run again, and the change was read. Nothing was found.
