# What an operator is shown must be true

Date: 2027-01-04. Status: in force.

Trying the product as a new operator would turned up several answers that were wrong or misleading. These are the ones that needed a
decision. Lag has [its own entry](clocks.md).

## A standby that goes with its host

`host remove` removes the standbys on that host. The disks were then like any that never had one, and every alert about them ended.

| option | why not, or why |
| --- | --- |
| Alert on every disk without a standby | 35,000 of the target's 40,000 disks have none, on purpose |
| Add a new standby automatically | it starts terabytes of copying that nobody asked for, just after a failure |
| A field in the disk's record | agents send records to each other without field names, so it changes the wire format, for something that no agent needs |
| **An entry of its own, written in the same transaction** | chosen. It outlasts leaders and is part of a backup |

The alert ends when the disk gets a standby or is deleted. `standby remove` ends it too, since an alert that cannot be acknowledged gets
ignored. For the same reason `standby_shares_rack` does not fire in a cluster of one rack, where nothing could be done about it.

## "No contact" while waiting for the link

The first guess was one cause, and there were two. Three moves on a 20 Mbit/s link showed both.

- A new stream's answers do not count as contact for its first 1.5 s, and silence was shown from 1 s. So every move that started behind
  another said "no contact" for half a second. Silence is now shown from 2 s.
- A stream counted as in contact only if it had no frame *planned*. A guest's write that waited for a limit of 50 kB/s was such a frame,
  and the move said "no contact" for the 13 s that it was watched. That figure also feeds `--give-up`, so a healthy move could be failed.
  Now only a frame that was *sent* and not answered counts as silence.

## A finished move's figures

They used to be raised whenever a host reported higher ones, for a minute after the end. They must now never change.

| option | result |
| --- | --- |
| Keep what the ending transaction wrote | `pause_ms` would stop at the source's last message, and leave out the destination's sync and the compare-and-swap |
| Ignore reports after 300 ms | a list could still show a figure within that time, and a new leader would not know what had been shown |
| **Mark them final in the registry before they are first shown** | chosen. It costs one write for each move, which usually carries the pause as well |

A reader waits up to 300 ms for the source's last report first. If that report comes later, the figures stay too low for good.

## A dry run to a host with a stale copy

What differs from a stale copy is found by comparing hashes, so it is not known beforehand. The whole disk is an upper bound that is
useless after a short maintenance. The plan now counts what the copy lacks in size, which is a lower bound, and says so beside the figure.
A dry run exits 1 if any disk is blocked, and not only if all are, because the real order is refused in that case.

## Names and units

A filter that names nothing is an error, with one exception: a deleted disk or a removed host can still be named while the history
has moves of it. `--prefix` is not a name, so it may match nothing. A rate needs its unit, and so does a retention period, where a
number of days read as seconds would delete copies. A bare `--give-up` is still in seconds, and a bare size in bytes.
