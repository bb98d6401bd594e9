# An idle guest on NBD was forgotten after a restart of its agent

Date: 2027-01-06. Finding: review 476. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

Twenty seconds after the restart, `host wait --safe` exited 0. The guest was still running there, and its next write succeeded.

## Cause

The agent assumed that QEMU tries to reconnect every 16 s. It does so only while it has a request.

## Fix

The agent stores which attachments have a guest on NBD, with the id of the host's boot. Its next run reports each as absent until a guest connects through an attachment of that disk, or the attachment ends. A host with an absent guest is not safe, unless libvirt says what runs there.

`disk detach` is not refused for an absent guest. Nothing shows whether that guest has stopped meanwhile, so the operator's command is the only way to end the wait.

## Test

`a_host_is_not_safe_while_an_idle_guest_has_yet_to_reconnect` in the acceptance tests. It failed without the fix.

## Cost

Each host has the new file `guests.json`, and reports have a new field. If such a guest stops before it has reconnected, its host stays unsafe until the disk is detached. A guest that connected in the last quarter of a second before its agent was killed was awaited only for 20 s, which was [review 677](review-677-new-guest-is-forgotten.md).
