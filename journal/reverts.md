# A revert waits for no standby

Date: 2027-01-10. Status: in force.

## The problem

A revert writes a snapshot's blocks back through the ordinary write path, so standbys, checksums, backups and later snapshots follow by themselves. But every copy then passes through states that no guest may see.
Any copy can be stopped in such a state and be started later, perhaps after the registry has forgotten the revert.

## Options

| option | verdict |
| --- | --- |
| End only once every standby has all the writes | Built first. After a failover the new standby is on the dead host, so guests were locked out until that came back. Its model had no property of liveness, and passed. |
| Wait only for standbys that may have a point from the middle | A standby that dies halfway still locks guests out. |
| Hold the streams during a revert, so that each catch-up is one step | A sync standby that is dropped halfway has such a point all the same. |
| Retire a standby that is behind at the end | It gives up the only other copy, just after its owner has rewritten the disk. |
| **Store the last position. A copy that is started from below it does the revert again** | Chosen at first, in the belief that such a copy has no guest's write from after the revert. [That was wrong](#torn-disks). |

The first build also listed the revert in place of the disk's attachments, under one of their numbers. `attach --force` on a provisional record could issue that number again, and the merge then dropped both.
The latest revert is now a field beside the attachments, which merges by taking the later, and the holder stays visible to failovers and to libvirt. Files encode that list by position, so the field is stored as a last entry.

The leader begins all of a VM's disks in one transaction. When each owner began its own, a cold start could call off only some of them.

## What the model found

`ownership/tests/revert_model.rs` runs the real record, fence, `settle` and `force_start`. With two restores, a failover, and a crash or a move it has 2.3 million states, and takes three minutes, so that runs only with
`TIDEWATER_MODEL_DEPTH`. In every state it also checks that the owner and a controller alone can let a guest in again. It broke three versions of the design, each of which had seemed right:

1. A call-off that only the standby had stored outranked the beginning that a second restore brought back. So each roll call renews the revert's generation.
2. A new owner wrote under a beginning that it had stored, while the record had gone back to the order. So the gate holds the revert's own writes until it enforces all that it knows.
3. Renewing only unfinished reverts let a standby's stale beginning outrank the end, and it then undid a guest's later writes. So ended ones are renewed too.

## Torn disks

A position is a lower bound, so a copy below the revert's end may have days of later writes, and [repeating the revert lost them](bugs/forced-start-repeats-an-old-revert.md). The model had passed, because its standby always knew its position.

| option | verdict |
| --- | --- |
| Repeat it only if the copy has not stored that it is over | A standby is told that before it has the writes, so it could then serve half a revert. |
| Have a former owner keep its position | Files that were copied, and any later cause, would still lower one. |
| **Keep guests out, and ask the operator** | Chosen. |

A new stage would have changed every copy's files, and so could not be used until an upgrade was finished. A torn disk is instead one whose last revert ends at a position that no copy reaches, and a halted revert is that one's own order, not begun.
An agent of the last release keeps guests out of such a disk and writes nothing. A leader of that release would begin it, as it always did.
The same mark lets an order that replaces a begun revert wait for its VM's other disks.

## Cost and remainder

- Each stage of a revert, and each later cold start, restarts the disk's async streams, since a replica must store the stage first. That restart is the first branch of the stream's own task, and not a barrier.
- A protected VM gets no common point during a revert, so a long one raises `standby_lag`.
- Plain exports have no fence. Their clients [are disconnected](bugs/plain-client-outlasts-a-revert.md), but one that reconnects by itself passes for a new one.
- The room that is asked for is an estimate. The owner waits below 64 MiB, but a full standby gives up its oldest snapshots, with the usual alert.
- `disk recover` warns of every copy from before the last revert's end, including those that are whole.
- A revert's speed has not been measured. It reads and writes 4 MiB at a time.
