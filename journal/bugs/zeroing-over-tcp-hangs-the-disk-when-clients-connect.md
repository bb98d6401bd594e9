# A large zeroing over TCP hung its disk when other clients connected

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

## How it showed

A client zeroed 1 GiB with `NO_HOLE`, while others connected and read. After the fourth, the zeroing stopped for good, and so did every new connection.

## Cause

The command ran as many writes, each of which probed the client after a new connection. With no reply between them, the probes ran out.

## Fix

The whole command is one write in the order of connections, so it needs one probe at most.

## Cost and remainder

A new connection's first request waits for the whole zeroing, and the guest's statistics count it as one request. A zeroing that is forwarded [can still be cut off](../newcomers.md#cost-and-remainder).

## Tests

`new_connections_wait_for_a_whole_zeroing_and_not_for_each_other` is in the agent.
