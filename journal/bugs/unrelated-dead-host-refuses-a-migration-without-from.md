# A dead host that never had a disk kept its guest from migrating

Date: 2027-01-09. Found by independent testing of the rules about guests. Status: fixed.

## How it showed

A disk had been detached once. An unrelated host was down, and the controller restarted. `disk attach --successor` was then refused without `--from`, and blamed a guest on that host.

## Cause

Only the leader's memory said which hosts had had the disk. A new leader had to suspect every host that it had not heard.

## Fix

A disk's record names the hosts that were detached while they might have a guest. `revise_within` keeps that list, and drops a host at the next attach or detach after it has reported none. Only those hosts, and the attached ones, are suspected while they are silent.

## Cost and remainder

The record has one more field, which waits for the cluster's version 11. A host that was detached by force before that, or since the backup of a restored registry, is not suspected by a leader that has never heard it.

## Tests

`a_new_leader_suspects_a_silent_host_only_if_it_was_detached_with_a_guest` is among the controller's tests.
