# Damage replaced the only sound version of a block

**Found by** a review of the known issues, and by independent testing of the core.

**How it showed.** A drive changed one block of an owner. A move back, the return of a standby's host, a `chown` of a standby's files, or the return of a former owner after a failover then overwrote the sound block.
No alert fired, and `disk verify` passed from then on. `standby promote` likewise took a disk from a sound owner, and gave it to a damaged standby.

**Cause.** All four begin with a comparison by hash against an existing image. The replica kept what that overwrote only if a difference was already known. Nothing compared a standby before its replacement or before `standby promote`.

**Fix.**

- The receiver keeps every block that any comparison finds to differ, durably, before it answers (`Inbound::apply_spans`). The sender now has holes compared before it zeroes them.
  The blocks go to `replaced-stale.raw`, which follows its image into the next copy, expires 24 hours after its last addition, and gives way to anything that needs its space.
- The owner compares a healthy standby as soon as it starts the stream to its replacement. The owner's backlog for that standby is intact, so a difference is damage. It raises `copy_differs`, and the standby is kept.
- `standby promote` first verifies the disk, for as long as its owner reports, serves and has no known flaw.

**Options.** An alert for every overwritten block would fire on each healthy return, because a guest's write looks the same. A pair of files for each comparison, as a repair has, would grow with every rollout.
One pair for each copy is never larger than the disk. Its price is that a block which differs a second time replaces its earlier version.

**Tests.** `a_comparison_durably_keeps_what_it_overwrites_although_no_difference_is_known` in the simulation, `crates/volume/tests/replaced_blocks.rs`, and the acceptance tests
`a_standby_is_compared_while_its_replacement_is_seeded` and `a_promotion_beside_a_sound_owner_finds_the_standbys_damage`.

**Cost.** None of this was timed. A return reads and writes each changed block once more on its destination, with three syncs for each frame that has one. An evacuation reads each disk whose standby it replaces once more, on the owner and on that standby.
`standby promote` beside a live owner takes as long as `disk verify`, and starts up to 1.5 s later beside one that has just died. The protocol and the file format are unchanged.

**What remains.** The exchange of a standby never waits, so it can cut the comparison short. If that standby then expires without being reused, its uncompared blocks go with it.
An owner of protocol version 10 zeroes holes without comparing them. Held and prepared moves are not compared again before their handoff.

**Wrong guesses.** The promotion at first waited for its comparison without a limit, and so hung behind a verification whose read had hung. It now goes ahead after 10 s and a second for every 20 MB.
The simulation of bad sectors also found a stream that never converged while every error in `replaced-stale.*` ended the stream. Blocks that a bad sector keeps out of those files are now left out, as on a full drive.
