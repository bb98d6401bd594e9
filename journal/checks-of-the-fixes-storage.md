# Checks of the fixes to how a copy is stored and recovered

Date: 2027-01-10. Status: a record. The checker wrote none of the code that it began with.

## The changed fault tests

| test | verdict |
| --- | --- |
| `failed_flush_breaks_the_journal_of_ext4` | A disk that never came back would have passed, as before. It now demands a flush after the failure. Its variant with a freeze rightly went. |
| The other stories of failed flushes and syncs, and the trial `storage` | As strict. They only gained the replayer, and wait for it. |
| `volume/tests/failed_flushes.rs` | It moved to `full_file_systems.rs`, and is stricter there: the copy must not open before the replay. |
| The simulation's drives, `failed_storage` and `promoted_pins` | Stricter. Nothing is durable between a failed flush and the replay. |
| `failing_devices` and the simulation's `bad_sectors` | As strict. They now keep the block from moving, since a small write would otherwise succeed. One takes a power cut if the drive was stopped. |
| `flipped_bit_passes_for_a_rollback` | With `busy` it accepts a quarantine, but then checks every block of the recovered disk. |
| `block_that_was_unreadable_gets_no_checksum`, `uncompared_standby_expires`, `comparison_overwrites_the_only_good_copy` | As strict. They need another way to lose a checksum. The second also demands an alert. |
| `relocation_fails_at_each_step`, `emptied_drives` | They only gained cases. |
| Torture's failing syncs | It also cuts the power where the drive was stopped, which the rule demands. No mix runs the replayer. |
| The strict drive's power cut | Right. A real one does not truncate an image, and so keeps its seal. |

## What was found

- [A kill left a busy drive shut down](bugs/kill-leaves-a-busy-drive-shut-down.md).
- [Giving up the map of holes blocked a ring](bugs/giving-up-the-map-of-holes-blocks-a-ring.md).
- The story of [an older image that is written without truncation](limits.md#an-older-image-that-is-written-without-truncation) plays a kill, and the proof covers only a power cut. It is now listed as open.
  The proofs about open blocks and a dropped cache hold as far as they claim.

## What held

- About 200 random events on a lone disk or one with a standby, on ext4, XFS and Btrfs: kills, stops, power cuts, `e2fsck`, `chmod`, growth, provisioning, a relocation, failed flushes and flipped bits.
  In four of the eight runs the agent went back and forth between this release and the last. The whole disk was read after each event. No disk stopped, no sound block failed, and no known damage was served.
- Eighteen kills on full ext4, XFS and Btrfs, and 22 on a drive with room, under three guests' durable writes. None stopped the drive.
- Both drives of an agent with attachments, an import, standbys and a deleted disk were replayed. Every name that an agent has ever written into a drive's directory is in the replayer's list.
- The mixes `flips` and `caches` each passed once, with 48 and 55 faults. With the same seeds on an overloaded machine, `flips` once and `caches` three times missed their 30 s for a recovery, and never lost a write.
  A deep queue on a new owner took as long as under the last release. One agent took 9 s to start, for no known reason.

The spill's checksums, interrupted sweeps, small writes over bad sectors and a standby that cannot read its log were only read.

## What is left

The replayer judged only the top of the agent's directories, so a stranger's file inside `copies`, `vhost` or `lost+found` did not prevent a shutdown. It now checks the owner of every file at any depth.
Below the top it does not check names, so it takes any file of the agent's own user there for the agent's.
