# A count that never falls, and is never written to the registry

Date: 2027-01-04. Status: superseded. The last commit that has the code is d1afeff.

**Why it was removed.** The count no longer has to be monotonic. It must count across restarts of the source, it may fall back a
little after a crash or be unknown while the source is out of reach, and a finished move's figures must never change. No decision
depends on it. That does not justify a replication protocol of 280 lines, with four syncs a second on three hosts.

**What replaced it.** The source's ledger already stores the mirror's count. A move to a standby, or one that was redirected, also
needs a baseline, which the source writes once to the copy's notes. The leader shows the highest figures that either end has
reported, and stores them in the move's ending. If it has not heard from the source, it sets `is_unheard`, and an ending keeps that flag.
The baseline could have gone into the ledger, but that changes the format that crash recovery reads. It could have gone into the
registry, but only the source knows it, so that takes another write before the handoff. An old `tallies` file is ignored, so a
move to a standby that is under way during the upgrade starts its count again.

The first version let a new leader abort a move before the source had reported, and the move ended with a count of 0. An abort
now waits for that report, which takes at most the first 5 s of a leader's term.

When every process was killed 0.3 s into a move, before its first checkpoint, the count fell from 6.5 MB to 36 kB and stayed there,
because the destination still had the data. That is the fall that is now accepted. The mirror's checkpoints bound it.

The rest of this entry describes the removed design.

**Problem.** `bytes_sent` must count across restarts, and the registry takes no writes for progress. So the count lived
in the leader's memory, and the next leader asked the source. The outside check kept seeing it fall. Three changes each
mended one case without a trace of the rest, and seven moves still fell in the six runs at 0c8dadc.

## Causes

Those seven, and the six at c16ad92, were traced through the runs' logs. In all thirteen the next leader knew nothing,
and in twelve the source had crashed too.

| what the next leader was told | 0c8dadc | c16ad92 |
| --- | --- | --- |
| a count that trailed the one shown: the restarted source's ledger, or the destination's memory | 3 | 5 |
| nothing: the source was down or wiped, and the destination had restarted | 3 | |
| nothing: both ends stayed down for longer than a leader waits | 1 | |
| nothing, for a promotion that ended over a paused source, which only the source had counted | | 1 |

We had taken the loss of every controller at once for a corner. It was part of ten of the thirteen. The fault was never
that a leader asked too few or too soon. It was that the count shown existed on no disk.

## Options

These were weighed against the traces, and only the last was built.

| | why not |
| --- | --- |
| followers copy the leader's counts | they are lost too in ten of thirteen |
| store the count in the registry before showing it | a write for progress, at every poll of a dashboard |
| give no answer until an end is heard | one dead rack would stop `move list`, just when it is needed |
| show the ledger's count at its last checkpoint | a checkpoint can be seconds away, and only the source has it |
| both ends keep it on disk | fails the one with both ends down, and a source that is wiped while its destination is down |
| **both ends and a third host keep it on disk** | |

## The rule

The leader hands a move's count to its three *keepers* in the receipts for their reports. Each stores all its counts in one
small file, in the background, and reports what it has stored. The leader shows the least of those. A new leader waits up to
5 s for the keepers, and starts from the highest. A keeper drops a count once the registry's ending has as much, so one that
returns late mends an ending too. A restarted source counts on from what it kept, and so does one that is sent elsewhere.

A keeper that is down, or has stored nothing for 3 s while behind, is left out. Otherwise a stranger's stuck disk could freeze the count.

**It costs** each keeper up to four reports and four small syncs a second while a count rises (eight, with more than a
dozen moves or so), and no registry writes. The count trails by a report or two. A small move would then be `ready` with
nothing sent, so it is shown as `copying` until its count has caught up. The handoff does not wait for any of this.
A keeper can inflate the count, as either end always could. Nothing is decided by it.

**What is left.** The count can fall if the leader changes while none of the keepers that stored it can report. Covering that takes
the registry.
