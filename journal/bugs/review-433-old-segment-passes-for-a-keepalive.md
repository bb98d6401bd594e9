# An old acknowledgement passes for a dead guest's answer to a keepalive

Date: 2027-01-06. Finding: review 433. Status: fixed on 2027-01-08. Found by the fixer of review 103, by reading, and reproduced in session 3.

## How it shows

A forwarded write is sent again so often that NBD has no way left to probe its guest, and the agent turns to [a TCP keepalive](history-1-dead-guests-write-lands-late.md). The guest has died, and its successor has flushed
that block. The network then delivers a late duplicate of one of the dead guest's acknowledgements, and the write lands.

## Fix

The keepalive is gone, so only the acknowledgement of a new byte proves that a client is alive. A relayed write whose client cannot be sent one within 5 s is not sent again, and that client is disconnected. A write that only waits
for a newer connection on the same agent goes on waiting, because the reply to an earlier write will probe its client.

The price is the one below: a live client of a plain export on TCP is disconnected if the link to the owner breaks about four times during one write. We pay it, because the other choice loses flushed data.

`only_the_acknowledgement_of_a_new_byte_confirms_a_peer` in `crates/transport` replaces `with_no_bytes_to_send_only_a_live_peer_is_confirmed`, and asserts the opposite of its first half. In the agent,
`a_client_that_has_been_sent_nothing_is_not_taken_for_dead` replaces `a_client_that_keeps_sending_is_not_taken_for_dead`, and its client no longer needs to send.

## Why it stayed open

The answer to a keepalive repeats the last acknowledgement, so a live guest that waits for its write sends the agent's socket nothing else. Asking for several answers only needs more duplicates.
The one safe rule is to disconnect every guest whose probes have run out. That fails live guests whenever the link between two agents breaks a few times, which is far more common, and is promised to cost only a pause.
An attachment's fence does not depend on any probe.

## An attempt that failed

A probe needs a byte that TCP numbers and NBD does not see, and TCP's urgent data looked like one. It was tried on a pair of Linux sockets, with three urgent bytes `!` between `AB` and `CD`. A client that had read
everything before them received `ABCD`. One that had not yet read `AB` received `AB!!CD`, because a socket keeps only the latest urgent byte out of the stream. The server cannot know what its client has read, so such a probe
would corrupt the replies to a live guest that is slow.

## A second attempt that failed

TCP's timestamps could number a probe too. An answer that echoes a timestamp from after the successor's start would prove life, and a socket filter could drop all others. This was tried in session 4, with a capture of a pair of Linux sockets.
The answer to a keepalive does not echo the keepalive's timestamp. It repeats that of the last segment within its window, as a duplicate would. An empty segment within the window would renew that, but neither `TCP_QUICKACK`,
nor a change of the window, nor an empty `send` made the kernel send one. The client's own timestamp does advance, but its clock has no agreed rate or origin, and a client need not send timestamps at all.

## Why asking the owner does not fix it

An owner could vouch that no other connection has begun since the guest's last probe, which would save the probes of a guest that is alone. But such a guest's late write does no harm. In this story a successor has begun, so the owner cannot vouch.
The agent is then left with the same two histories: a dead guest and a duplicate, or a live client that also has a connection through another host. It must drop the first one's write, and is promised to serve the second's.
So the owner's word would only make the disconnection of live guests rarer, if that rule were chosen. It was not built.
