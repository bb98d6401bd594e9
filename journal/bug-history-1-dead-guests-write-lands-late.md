# A dead guest's write landed after its successor had flushed or read that block

Date: 2027-01-05. Finding: history 1. Status: partly fixed.

## How it showed

A guest died while one of its writes was on the network. That write landed over the flushed write of a spare that had connected earlier, or changed a block that a new guest had read.

## Cause

Connections were ordered by when they were opened, and only their writes counted.

## Fix

A connection gets its number at its first read or write. That request waits for the writes that others have begun, and every other connection must then prove that its client is alive before it writes again.

Two stories remain. With plain exports on two hosts, the owner's probe reaches only the forwarding agent, which would have to pass it on to its guest.

The story `proxy` cannot be fixed while an attachment may have several connections. The proxy answers the probe, and then delivers a well-formed write. The agent sees the same bytes at the same times
when a live client with two connections writes a block twice, and there the later write must land. Refusing it would break such clients, and no other survivor knows more. Only a new attachment tells the two apart.

## Test

`a_dead_clients_write_does_not_follow_any_first_request_of_another_connection` in the agent's `export/connections.rs`.

## Cost

A new reader now makes each writer of the same attachment pause for about 2 ms and a round trip, and its own first read waits for the writes in progress.

## Attempts to break it

`earlier` and `reader` were rerun, and pass. `hosts` and `proxy` still show the defect, and stay in the list as expected failures.
