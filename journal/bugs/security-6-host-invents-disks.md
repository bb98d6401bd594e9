# Any host could invent thousands of disks that were attached to another host

Date: 2027-01-05. Finding: security 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

With 18,000 invented disks, the report of the attached host passed its limit, and that host counted as down (`lab/defects/security/host_stops_another_hosts_agent.py`).

## Cause

Every unknown disk got a record, its reporter became its owner, and its attachments were adopted.

## Fix

By the rule of security 4, such a disk gets no owner and so no attachments. It still gets a record, because a standby has no proof and may be all that is left of a disk
that a restore has forgotten. No record is made without a proof for a host that 4,000 records name. A waived host's unproven claims are ignored, so the records can be deleted.

## Test

`invented_disks_are_attached_to_nobody` and `a_host_can_invent_only_so_many_disks` in `crates/controller/tests/api/hostile.rs`.

## Cost

After the loss of the registry, a host gets back the records of at most 4,000 disks. The leader logs a warning if it has more.

## Attempts to break it

The script was run again, and the bounds were read. Nothing was found.
