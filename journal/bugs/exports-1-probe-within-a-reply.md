# One tenant could crash its host's agent

Date: 2027-01-05. Finding: exports 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

A tenant emptied the NBD server's pool of memory, so that a large read was served in pieces, and closed its sending side in the middle of the reply. Two wrong bytes went out within the
read's data, and the agent aborted.

## Cause

To tell a client that has half-closed from one that has died, the server sends the first bytes of the next reply's header early. Within a divided read, the next frame is more data and has no header.

## Fix

The session knows when it is within a reply, and `probe` then says that it has nothing to send. Both of its callers already treat that as a hang-up.

## Test

`a_client_that_half_closes_within_a_reply_is_sent_nothing_but_its_data` in `crates/nbd/tests/empty_pool.rs`, and `lab/defects/durability/tenant_crashes_agent_with_half_close.py`.

## Cost

None.

## Attempts to break it

Every path to `queue` and `probe` was read. A piece runs alone, a later piece of a read that fails closes the connection, and bytes that were sent early are always used by a first piece, which has a header. No hole was found.
