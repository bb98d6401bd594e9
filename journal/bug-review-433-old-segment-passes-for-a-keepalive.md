# An old acknowledgement passes for a dead guest's answer to a keepalive

Date: 2027-01-06. Finding: review 433. Status: open. Found by the fixer of review 103, by reading, and reproduced in session 3.

## How it shows

A forwarded write is sent again so often that NBD has no way left to probe its guest, and the agent turns to [a TCP keepalive](bug-history-1-dead-guests-write-lands-late.md). The guest has died, and its successor has flushed
that block. The network then delivers a late duplicate of one of the dead guest's acknowledgements, and the write lands.

## Why it is open

The answer to a keepalive repeats the last acknowledgement, so a live guest that waits for its write sends the agent's socket nothing else. Asking for several answers only needs more duplicates.
The one safe rule is to disconnect every guest whose probes have run out. That fails live guests whenever the link between two agents breaks a few times, which is far more common, and is promised to cost only a pause.
An attachment's fence does not depend on any probe.

## An attempt that failed

A probe needs a byte that TCP numbers and NBD does not see, and TCP's urgent data looked like one. It was tried on a pair of Linux sockets, with three urgent bytes `!` between `AB` and `CD`. A client that had read
everything before them received `ABCD`. One that had not yet read `AB` received `AB!!CD`, because a socket keeps only the latest urgent byte out of the stream. The server cannot know what its client has read, so such a probe
would corrupt the replies to a live guest that is slow.

## What is left to try

The guest is probed for every new route, although its write can do harm only if another connection has begun since. An owner that could vouch that none has would save those probes, and the safe rule would then disconnect only
guests that share a plain export. That needs a new message, and an owner that has restarted or has just got the disk could not vouch.
