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

## The second fix: the alert ended with the failover

This is from 2027-01-08. The story failed now and then, and the fault was the system's. The note of guests was cleared once a failover had fenced them, so the host passed for one that was off on purpose.
With `--failover-after 10s`, `host_down` fired for about 5 s, which would page nobody. The story passed only if it looked before the next round of planning.

The note now stays for as long as the host is down. An operator ends the alert with `host cordon`, as for any other dead host, and the alert says so. That has no effect while a guest there has yet to be fenced.

The test is `the_alert_of_a_cordoned_host_that_has_died_outlasts_its_failover` in `crates/controller/tests/api/power_off.rs`. The story now waits three seconds before it looks at the alerts, and checks what it did before. It then fails on 14f354d1.
