# Every image is the agent's own

Date: 2027-01-08. Status: in force. It replaces what [import](import.md) and [reverted-images](reverted-images.md) say about new imports.

## The problem

A raw image was served in place, so it stayed its operator's file. The manual promised both that the disk kept every flushed write, and that it had whatever others
wrote to the file. An edit and a stale copy leave the same traces, so no rule keeps both. Thirty-one of the 464 listed defects mention an import. Each fix added a guess: a
watch on the file's time of change, a final checkpoint, a digest, and allowances of 3 s and of a minute. [Four defects](bugs/imported-files-were-guessed-at.md) were still open.

It was slow too. On disks of 512 MiB with an asynchronous standby, 14f354d1 made 1,228 to 1,379 flushed writes a second on an imported disk, and 2,326 to 2,426 on a
created one, because an imported image could not use the commit log. An evacuation read every imported disk twice, once for the digest.

## An import copies or takes

| option | why not, or why |
| --- | --- |
| a checksum for each block | It shows that a block has changed, but not whether that was wanted, and cannot bring it back. It takes 2 GiB for 2 TiB. |
| a hard link into the agent's directory | The operator's name still reaches the disk. |
| **copy through the fill path, or with `--move` rename** | Chosen. Nobody else has a name for the image. |

A file of 1 GiB with 512 MiB of data took 0.77 to 0.93 s to copy, and 0.05 to 0.06 s with `--move`. Those are three runs each of a debug build on tmpfs, on a machine with twice
as much work as cores, so they show only the order of magnitude. The copy is not on the critical path, and was not tuned.

- **The file must come back if the disk does not come to exist.** The leader deletes a disk whose host is silent for 5 s, and deleting a copy removes its directory. So the old path is made
  durable before the rename, and the one function that deletes directories first gives the file back. The right to do so ends when the registry shows the first epoch.
- **Across file systems the file is copied first, and only then renamed within its own directory.** Removing it before the claim would need a copy back after a failure. Removing it after the claim
  would let the command return while the old name still exists. Renaming it first would hide it for the hours of the copy.
- **The lease and the count of links are checked after the rename,** because a descriptor outlives its name. Where the kernel cannot show writers, as on NFS, the file is always copied.
- **The rename is a step that cannot be cancelled.** A fill is given up when its disk is deleted, and a rename on its thread could then land between the giving back and the removal of the directory.
- **A file without holes gets an image without holes,** and is not cloned. In place it could never run out of space, and its operator may rely on that.
- **While the cluster has version 9,** the record has the old origin, which a new agent copies. An import to an old agent is refused, because an operator who follows the
  new manual would delete the file that serves the disk. `--move` waits for `upgrade finish`.

## The migration of disks that are in place

| option | why not, or why |
| --- | --- |
| a move to the same host | The record, the planner and the roll call all assume one live copy on a host. |
| write to both files, and switch under the open copy | It always converges, and has no pause. But the reserve, the sync counter, the commit log, the group of threads and the fingerprint are all chosen when a copy is opened, and each would need a second way to change. |
| **copy in rounds with a bitmap in memory, close, replace `identity`, open anew** | Chosen. Nothing new is durable before the one rename that ends it, so a crash only starts it again. The reopening is the path that a restart takes. |

Under 22,000 to 42,000 random writes a second, 512 MiB took 1.7, 2.0 and 2.7 s, and the guest's slowest write took 61, 61 and 150 ms. Those runs were made as above.

[A second reader](bugs/review-920-imports-and-migrations.md) found that migrations could fill a drive, so each now leaves a tenth of it free.

The costs are these. The owner needs a controller to serve again, so the migration asks one first. It claims a new epoch, so a sync standby must enroll again, as after a restart. A guest that outruns
40 rounds keeps its disk in place, with an alert. Blocks are never shared with the old file, because a guest would then need free space to overwrite them.

`lab/simulation/tests/migrations.rs` puts a kill, a power cut, an error or a full drive at any operation. `lab/acceptance/tests/acceptance/in_place.rs` starts from disks that a real 14f354d1 has imported.

### Wrong guesses

- A reopening was taken to be invisible to guests. It is for those that follow their disk. A plain export is bound to one opened copy, and would have refused its guest for good, so it now follows this one reopening.
- An orderly close was taken to report no loss. Before Linux 6.8, a copy that had once been opened after a crash reported that loss again at every later close, which would have disconnected the guest at the switch.
- The alert was tied to the copy's last failure, and so outlived the move that should end it.
- The first helper for stories lost its argument when a rig started the story again in a namespace. Most of those stories then passed without ever having an image in place. One byte in one
  story's output gave that away, and the helper now checks that an image is in place.
- The first draft copied whatever `SEEK_DATA` calls data. NFS 3 calls every hole data, so a thin disk would have become thick.

## What is left of the old rules

Until its migration a file keeps its lock, its sync counter and the time of its orderly close. No other time counts: after any other stop its replicas are compared by hash. Once its disk has left, the file is
never used again, so a return sends the whole disk and a recovery is refused, also from a kept copy. Such a disk is not handed to its standby by an evacuation, since its image could not become the next standby.
