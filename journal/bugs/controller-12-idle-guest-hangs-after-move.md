# An idle guest hung after a move while no controller was up

Date: 2027-01-05. Finding: controller 12, promises 2. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A guest on a third host was idle while its disk moved. The controllers then went down, in one story together with the old host, which had been called safe. The guest's next write waited for a controller.

## Cause

The forwarding host looked for a new owner only when a request had failed, and only by asking a controller.

## Fix

- A `follow/` connection has a route from its start, and makes a new one as soon as that ends, whether or not a request waits (`agent/export/owner_proxy.rs`).
- A former owner ends its forwarded sessions half a second after it has learnt of its successor. That pause lets it refuse the requests that are under way.
- It answers a new session with `Moved`, which names the owner and its address. The forwarding host keeps that hint for the one connection, and drops it when a controller answers. It never enters
  a record or the table of addresses, so a host that lies gains nothing that it could not do by going on serving.
- A host is not safe to power off while it has a forwarded session for a disk that has left it.

## Test

`an_idle_guest_leaves_the_former_owner_for_the_new_one` and `a_former_owner_sends_a_guest_on_while_no_controller_answers` in the agent, and
`a_former_owner_is_needed_while_a_guest_is_forwarded_to_it` in the controller's API tests. Each was seen to fail with its part of the fix switched off.

## Cost

Protocol 9 has one more response, which an agent of version 8 is not sent. An idle guest of a remote disk holds a connection to the owner, and tries four times a second while that is down.
A host whose disks had forwarded guests becomes safe up to a second later.
