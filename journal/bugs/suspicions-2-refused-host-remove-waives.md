# A `host remove` that was refused had waived the host all the same

Date: 2027-01-05. Finding: suspicions 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

After the refusal, a rolled-back owner served old data beside the true one (`lab/defects/hosts/refused_host_remove_ends_waits.py`).

## Cause

The command stored a waiver so that the host's records would settle, and only then looked for reasons to refuse.

## Fix

The command stores no waiver until it removes the host. While one of the host's records is unsettled, it is refused with that disk's wait and the command that ends it.

## Test

`a_removal_that_is_refused_waives_nobody` in `crates/controller/tests/api/waits.rs`.

## Cost

Removing such a host after a cold start takes `host waive` first.

## Attempts to break it

The scripts were run again, and the change was read. Nothing was found.
