# Any host could make itself the owner of any healthy disk

Date: 2027-01-05. Finding: security 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host listed one copy id under the victim's disk and again under its own, with the proof of its own grant (`lab/defects/security/host_takes_any_disk.py`).

## Cause

The leader filed the id under both disks and kept only the last report. It then checked the proof against the disk in that report, and counted it for the other.

## Fix

A roll call sees only reports that name its own disk. A report keeps one entry for each id, and a partial report that moves an id to another disk is answered with a
request for a full one. Such a report is not refused, because an honest host with a duplicated directory would then count as down.

## Test

`the_proof_of_one_disk_does_not_count_for_another` in `crates/controller/tests/api/hostile.rs`.

## Cost

None.

## Attempts to break it

The script was run again, and the paths by which a report reaches a roll call were read for another that mixes up two disks. None was found.
