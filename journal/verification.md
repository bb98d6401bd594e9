# Verifying beside a running stream, and how long a guest waits for a sync standby

Date: 2027-01-04, extended on 2027-01-05. Status: in force.

## The problem

We flipped one bit in the sync standby of a 6 GiB disk and ran `disk verify` while a guest read from the disk. One of the guest's
reads took 8.9 s, which was the rest of the verification. At 2 TB it would have taken half an hour. There were three causes.

1. A block that differs becomes dirty, and a standby with a dirty block confirms nothing. But copying was paused for as long as a
   verification ran, so the block stayed dirty.
2. The owner gave a standby up only if it was disconnected or silent. This one answered every frame at once.
3. Each step read the image on the stream's own thread, under the lock that commits need. A slow read therefore held up the guest's
   flushes, the mirrored writes and the commands of a handoff.

## Reading without a lock

| option | why not, or why |
| --- | --- |
| Pause the verification while there are dirty blocks | It mends the first cause only, and a move that is still copying could not be verified. |
| Give a step its place on the stream first and read it later, as copied blocks are | The stream is ordered, so the guest's writes would still queue behind a slow read. |
| Read first, then lay the writes that came meanwhile over the data | It is exact, but it must keep those writes in memory for as long as a read hangs. |
| Read first, then leave out the blocks that were sent meanwhile (kept) | It keeps only block numbers, and at most 4,096 runs of them. |

The cost is that a block which the guest writes while its own step is open is not compared in that run. A step covers 1 MiB of data and
is normally open for a few milliseconds. `bytes_compared` does not count such blocks, just as it never counted dirty ones.
That proved wrong for a block that is written in part, which [is now compared](bugs/mirror-2-verify-ends-unseen-difference.md).

| 6 GiB on tmpfs, debug builds, a busy machine | before | after |
| --- | --- | --- |
| the guest's longest read, with equal copies | 34 ms | 2 ms |
| the guest's longest read, with one bit flipped | 8,924 ms | 2 ms |

**A wrong guess.** We thought that a step only had to wait for the writes that its own read might have seen. The simulation found a
false difference at one seed in 20,000. A block that was being copied had been read in the middle of a later batch, so the peer was ahead
of the step's hashes, and nothing had recorded that write yet. The old lock had ruled this out. A step now also waits for the writes that
copying may have seen. The simulation now runs verifications in the middle of commits and during the first pass, which it could not before.

## Bounding the wait

The stream compares what guests are waiting for with what the standby has confirmed. If a wait lasts too long, the standby counts as lost,
and the owner takes the same path as for a silent standby: it wins a new epoch in which the standby is out of sync, and only then
answers the guest. The timeout decides when to ask, so no promise rests on it.

| option | why not, or why |
| --- | --- |
| A timer in each guest request | It would add a clock and a timer to every request of a protected disk. |
| Give the standby up as soon as it is not caught up | One damaged block would cost an epoch and a gap in protection, though it is repaired in milliseconds. |
| One timeout of 2 s | A 32 MiB write takes 3.4 s at 10 MB/s, and would end the protection of a healthy standby. |
| 2 s while the standby is catching up, and 10 s otherwise (kept) | Both are bounded, and a slow link still slows the guest, as `--sync` asks. |

The two values are judgements and were not measured. The stream follows one wait at a time, so a request can wait for up to twice the
timeout, and then for the controller's answer. With no controller in reach it waits on, as it does for a silent standby.

## Repairing only on request

At first every verification sent the differing blocks again. Then an imported image was reverted to a snapshot, and `disk verify`
overwrote the standby, which was the only good copy. A comparison cannot tell which side is wrong, so only `--repair` now changes a copy.

That leaves a replica which is known to differ, and something must remember it.

| option | why not, or why |
| --- | --- |
| The owner's mirror remembers it | A restart of the owner forgets it, and the owner is dead exactly when the standby is promoted. |
| The leader remembers it | An election forgets it. |
| An entry of its own in the registry | It outlives both, and we built it first. But every path had to remember to look it up, and several did not. |
| A field of the disk record (kept) | The record's rules see it in the same compare-and-swap that would use the replica. It is empty on a healthy disk. |

**A wrong guess.** We thought that no agent needs the finding, so that the record need not carry it. A review then found that a destination's
commit, a standby's failover and a rebuild all ignored the separate entry, and that replacing a standby or ending a move threw away what might
be the only good copy. `ownership/src/rules/differences.rs` now has the rules, and one step after every change keeps a retired copy that differs.

**A second one.** A repair used to lift every refusal, since a handoff first sends every dirty block. But a failover sends nothing, and an owner
that crashes forgets which blocks it was to send. The finding therefore stores the epoch of the repair, and allows only a handoff from that
epoch. The cost is that a standby which was in fact repaired cannot fail over until another verification has confirmed it. If the owner dies
first, the operator must use `disk recover`.

`standby remove` keeps a standby that differs, too. It could count as the operator's verdict, but other alerts advise that command, and
keeping the copy costs only one `disk discard-copy`.

Three gaps remain.

- A move that is not held can hand over before the finding is stored. The finding then passes to the former owner's copy, which is kept.
  After a promotion that copy is the new standby, and the alert names it.
- A registry that is restored to before the verification forgets the finding.
- The models in `ownership/tests` have no damaged blocks, so these rules are tested by example only.

## What is left

The standby reads a step in the order of the stream. If the standby's reads are slow, a guest's request waits for one step, which is
why only one is sent at a time while guests wait. A read of more than 1.5 s there counts as silence.
