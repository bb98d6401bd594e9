# A dead guest's write landed after its successor had flushed or read that block

Date: 2027-01-05. Finding: history 1. Status: partly fixed. Found by the review of 7da652d4.

## How it showed

A guest died while one of its writes was on the network. That write landed over the flushed write of a spare that had connected earlier, or changed a block that a new guest had read.

## Cause

Connections were ordered by when they were opened, and only their writes counted.

## Fix

A connection gets its number at its first read or write. That request waits for the writes that others have begun, and every other connection must then prove that its client is alive before it writes again.

With plain exports on two hosts (`hosts`, listed as history 1b), the owner's probe reached only the forwarding agent. That agent now opens such a session with `Relay`, and probes its guest before it first writes
there. The owner refuses a write that would need a later sign of life, so the agent opens another session and probes again. That session says that it continues an earlier one, and does not count as a newer
guest. Otherwise two live guests would end each other's sessions for ever.

Sessions from one host do not end each other, since that host orders its own guests. A new connection also waits for each write that is being sent again, so that a series of them cannot starve it.

NBD lets a client be probed only three times between two replies. The first version of this fix then sent the write without a probe, which was review 103. Now the probe turns to a TCP keepalive. The kernel
of a dead process answers those too, so one counts only while the socket is empty and open, when a close could not be hidden. If it is not, the guest is disconnected. A keepalive's answer carries no
number, so this last resort could be misled by an empty segment that the network has held from before the guest's death until that very second.
That is open as [review 433](review-433-old-segment-passes-for-a-keepalive.md).

The story `proxy` cannot be fixed while an attachment may have several connections. The proxy answers the probe, and then delivers a well-formed write. The agent sees the same bytes at the same times
when a live client with two connections writes a block twice, and there the later write must land. Refusing it would break such clients, and no other survivor knows more. Only a new attachment tells the two apart.

## Test

`a_dead_clients_write_does_not_follow_any_first_request_of_another_connection` in the agent's `export/connections.rs`. For `hosts`, there are `two_live_relays_do_not_go_on_refusing_each_other`
beside it, and `a_late_write_through_a_plain_export_does_not_land_over_a_successor_on_another_host` in `lab/acceptance`, which was seen to fail without the fix.
For review 103, there is `with_no_bytes_to_send_only_a_live_peer_is_confirmed` in `crates/transport`.

## Cost

A new reader now makes each writer of the same attachment pause for about 2 ms and a round trip, and its own first read waits for the writes in progress.
A guest that writes to a plain export from another host pays for a probe on each new route, and for a new session whenever another connection has begun. That connection may wait up to 5 s if the guest has just vanished. The protocol has one more request, which an owner of version 8 is not sent.

## Attempts to break it

Torture found that the first version abandoned a session's other writes after such a refusal. If the disk was attached, they then failed with `EIO` instead of `EPERM`, since they might have landed.
They now wait for their answers, and `a_new_reader_does_not_turn_the_refusals_of_plain_writes_into_other_errors` covers that. With fifty new readers a second on other hosts, the longest pause of a writer was 1.3 s.

`earlier` and `reader` were rerun, and pass. `proxy` still shows the defect, and stays in the list as an expected failure.
