# Bugs that the checks found

Date: 2027-01-04, extended on 2027-01-05. Status: a record, and not a decision. Later bugs are in the entries that they concern.

All of these are fixed.
`git log --grep` finds a fix from the words in the last column.

| found by | bug | fix |
| --- | --- | --- |
| reading; the model confirmed it | A former owner could resynchronise a standby to old bytes, which then became the owner's | owner connects |
| reading; the model confirmed it | A destination rolled back with its commit in flight opened with old bytes | Add the agent |
| reading; the model confirmed it | An order that arrived twice listed a copy as both live and retired | two parts |
| model | A rollback undid a seizure's fence | rolled-back standby |
| simulation | Recovery replayed a flushed batch edit by edit, so a power cut meanwhile could undo a flushed write | net effect |
| simulation | A failed fsync was forgotten after a kill, and pages that were never written passed for durable | through a kill |
| simulation | A new copy over such pages compared them by hash, and found them equal | reused image |
| simulation | After a failed commit that a checkpoint finished, the guest's writes were refused for good | finishes a failed batch |
| simulation | Damage to a journal's last record passed for a tear, and left a standby between two points | before folding |
| simulation | The damaged half of a copy's identity was never mended | damaged half |
| torture | A read that raced a write saw a torn sector | half a sector |
| torture | A lag alert flapped when a report of unknown age arrived | unknown age |
| torture | No recovery on a slow disk: the sync before a handoff looked like a stall, and ended the mirroring | slow disk too |
| the outside check | An owner that could send but not hear unlisted its sync standby and never learnt of it, so neither served | answers get through |
| reading, for real guests' replay | A dead agent's forwarded write could land over its successor's | dead agent forwarded |
| a real guest | QEMU reconnected to `follow/` after writes were lost, and its next flush succeeded | safe to reconnect |
| stories, under load | A promotion was refused for "lost data", since the standby's last report was older than its first point | disputed owner |
| stories, under load | An owner whose disk was disputed after a restore thawed, if it reported before the claimant did | disputed owner |
| reading a healthy move's log | A record's empty field was left out of the destination's verdict, so no source could decode it. Each waited for its orders instead, which lengthened the pause | verdict decodable |
| the outside check | A restore retired a destination that had won and not heard so. Its source was stale, so no copy could serve, and no alert said so | lost verdict |
| the outside check | A restored record listed as standby a copy that had since owned the disk, which could never be seeded | lost verdict |
| the outside check | A copy of a deleted disk that a rollback brought back was never removed, and a restore made a disk of it | lost verdict |
| the outside check | During a restore, guests were dropped for a loss that a stale copy could not rule out | lost verdict |
| the outside check | The second of two overlapping promotions promoted the old owner back | overlapping promotions |
| reading, for those | A restore kept a move to a copy that had been retired, could list a promotion's successor twice, and told guests that a newer disk had been deleted | lost verdict |
| reading, for those | A verdict that arrived late could open a copy that the restored registry had been told had not won | lost verdict |
| reading, for those | A backup that caught a disk being made let its first host make it again, and serve it empty, if it had moved away since | caught being made |
| the outside check | A rolled-back standby was reported with its old lag, since a catch-up's checkpoints counted as its position | position at its point |
| reading, for that | For the same reason it could have been promoted with its old point, and lost flushed writes | position at its point |
| reading | Cancelling an evacuation twice dropped a later one's new standby, and three answers about evacuations and rebuilds were wrong | four answers |
| a review, within the hour | Comparing on several threads could put a mirrored write at the wrong offset | wrong offset |
| a benchmark | Scattered writes to vast images made ext4 set all its space aside, so that syncs crawled, and could have failed | vast images |
| fuzzers | A staged edit that ended before it began, and a checkpoint number of 2^64 - 1, overflowed | makes no sense; would overflow |
| fuzzers | A damaged embedded store panicked at its first write | would overflow |
| reading | A standby that found its staged writes damaged while its stream ran sealed a point, or completed a promotion, without them | drops damaged staging |
| reading | The epoch that was shown for a disk whose owner was lost could fall | last known owner |
| reading | An `attach` that another command overtook exited 1 although it had fenced a guest, or printed the other command's attachment | refuse an attach |
| a registry test, under load | A paused etcd leader that resumed beside a rolled-back member was trusted for up to 2 s, although it lacked a commit | Probe a majority |
| torture | `disk recover` gave no warning for a kept former owner that had taken writes after its standby's promotion | may have been overtaken |
| simulation | A copy closed without an error although its image lacked writes from the commit log, and that image became a standby | only the commit log has |
| simulation | A sync standby that was killed after a failed sync took over without acknowledged writes, and disconnected no guest | may have dropped |
| reading | An owner whose files were overwritten in place admitted no loss of unflushed writes | overwritten in place |
| reading | A drive that hung kept the disks on the host's other drives from starting, from storing their positions, and from using shared NBD threads | drive that hangs |

[authorization.md](authorization.md) has four more, which let one host harm another's disks.

## A torn sector

Torture at 544f3c6 (TLS, seed 1994409612) read one sector that was neither old nor new, after its owner had lost power. A write had landed on
a page while a FUA write's sync was handing that page to the device. Linux allows that, and the power failed before the page was written again.
A small program that does nothing else, on ext4 over a loop device, showed the same:

| | syncs | that left a torn sector on the device |
| --- | --- | --- |
| as Tidewater wrote | 83,528 | 457 |
| waiting first for the page's write-back, as it does since c16ad92 | 114,773 | 1 |
| with the device's `stable_writes` set | 283,221 | 0 |

Write-back can still begin between the wait and the write. So since a247873 a write that finds its page under write-back afterwards is synced
before it is answered. A harsher version of that program, which looks at the device only between writes, on a busy machine:

| | syncs | that left a torn sector on the device |
| --- | --- | --- |
| neither | 260,420 | 60,216 |
| waiting first | 524,989 | 684 |
| and mending afterwards | 422,948 | 12 |

That narrowed the flaw and did not close it. Images are now written with [direct I/O](direct-io.md), from memory that never changes, so no page is
written back while it is being changed.

## When the check was wrong

- **The rig corrupted its own file systems.** A run at d47f3a0 showed lost writes on one of its eight clusters, and five more, all on ext4,
  ended with errors. A dead ext4 that something still holds writes its cached metadata when it is let go, and by then its
  successor was mounted from the same file. The kernel's log showed such overlaps. The two damaged blocks were on one ext4 node, and
  looked like metadata. The rig now severs the dead device, and a test of the rig fails without that.
- In that run and the next, the checker took a former owner's point for a stale copy. The logs showed that it had become the standby, and had
  soon been replaced, all between two looks at the disk. That is now allowed, if a promotion or a move to its standby's host came in between.
- In the third, an operator deleted a disk that an evacuation had just begun to move, and the checker called the failed move faked.
  With these two corrections, the histories that had shown them pass.
- At c16ad92 it took a standby's point for a stale copy again. The registry's log showed two evacuations sending the standby to that host
  and on, within 0.3 s. That is now allowed if both were ordered, in that order, and the stale copy has gone. A review found the first
  version of this rule too loose, and supplied this one.
- A refused promotion aborts its own move, which the checker called faked. It now excuses an aborted move whose error the refusal quotes.
