# The comparison before a promotion could last for ever

Date: 2027-01-08. Findings: review 940, 941 and 942. Status: fixed. No release had them.

## How it showed

| | 14f354d1 | with the comparison | now |
| --- | --- | --- | --- |
| The standby's drive hangs (940). | The disk went to another host after 10 s. | It was still queued after 90 s, and did not count as out of contact. | It goes to another host. |
| A guest asks for 30 MB/s, and the link to its async standby carries 10 (941). | A move of 128 MiB took 3 to 4 s. | It was still queued after 120 s, with no alert. | It takes 10 s. |
| The drive of an idle owner hangs (942). | `move_stuck` fired. | Nothing fired. | `drive_unavailable` fires. |

## Cause

An owner did three things only for a move that had been admitted: it measured the destination's silence, slowed a guest that outran the link, and had its own drive probed. A promotion now spends nearly all of its time queued.

A step of a comparison must follow all the writes before it on the stream. A busy guest keeps up to 64 MiB queued, so only a MiB or a few were compared each time that had drained.

## Fix

The owner does all three for a queued promotion too. It reports an error for a standby that has taken nothing for 5 s, which the leader already counts as silence. It slows the guest and probes the drive only while it is comparing, so a paused order soon does neither.

| what was tried or weighed | why not |
| --- | --- |
| The leader counts a stream that sends nothing as silent. That needs no new agent. | I built it, and the story still failed. Heartbeats seem to go on being sent to a standby that takes none. |
| Send more steps at once, or larger ones, behind a long queue. | It changes every `disk verify`, and a slow standby's lag would grow by what it must read. |
| Copy the disk instead, once a comparison is overdue. | It does nothing for `move start`, `vm move` or a return. |
| Count a slow read of the owner as silence. | A bad sector's retries would send the move to another host, and only the standby has that block. |

## Test

`an_evacuation_leaves_a_standby_whose_drive_hangs_in_the_comparison` and `an_owners_drive_that_hangs_in_the_comparison_raises_an_alert` in the acceptance tests failed without the fix.
The machine's tests have the rule for slowing a guest, and the story of review 941 failed without it.

## Cost and remainders

- A guest that outruns its link is held to the link's rate for the whole comparison, which then ran at about 20 MB/s. The queued move's `throttled` is 0 meanwhile, and only the agent's metric shows it.
- An agent of version 9 does none of this.
- An owner could not call a comparison off, and a replacement that was out of reach made it fail. [Both are fixed](comparison-outlasts-its-move.md).
