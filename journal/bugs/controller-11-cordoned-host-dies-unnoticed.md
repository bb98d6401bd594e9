# A cordoned host that died with running guests raised no alert

Date: 2027-01-05. Finding: controller 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

The host died after its disks had left and before its VMs had. There was no `host_down`, and `--failover-after` did nothing.

## Cause

A cordoned host counted as powered off on purpose as soon as it had no copy in use.

## Fix

It must also have had no guest when it was last heard. The leader stores this with a cordoned host while that is up, so that the next leader
knows it too. Cordoning a host that is down already still ends its alert.

## Test

`a_cordoned_host_that_dies_with_a_guest_raises_an_alert_under_any_leader` in `controller/tests/api/evacuations.rs`.

## Cost

A host's entry has a new field, which is stored only in a cluster of version 9.

## Attempts to break it

The change was read again, and the story was run again. A host that is cordoned only after it has died still counts as powered off on purpose, whatever guests it had.
