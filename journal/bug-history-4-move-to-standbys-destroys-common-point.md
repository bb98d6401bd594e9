# A move of a protected VM to its standbys' host destroys its only common point

Date: 2027-01-05. Finding: history 4. Status: open. One fix was tried and taken back.

## How it shows

The owner dies between the handoffs of two disks with async standbys, and nothing is left of one instant of the VM. A move of a single disk leaves the VM like that until its disks are together again.

## Cause

A standby that becomes the owner keeps no pin, and only evacuations avoid such a move.

## The fix that was taken back

The record refused to start or redirect a move to the standby of a disk that needs a common point, unless that standby was in sync.

## Attempts to break it

That refused what the manual promises. An owner that is alive can hand its disk to any standby that catches up, by `standby promote` or by `failover --host`, and a protected VM can be moved to
its standbys' host. The acceptance test `a_protected_vm_can_be_moved_to_the_host_of_its_standbys` failed. The disks of a machine that had been migrated there never followed it.
`a_live_owner_may_hand_a_disk_of_a_protected_vm_to_its_async_standby` in `controller/tests/api/protected_vms.rs` now guards the first promise. `a_disk_of_a_protected_vm_may_be_moved_to_its_async_standby` does the same for `move start`.

## The options

They were compared by reading the code. None has been built.

| option | verdict |
| --- | --- |
| Move into a new copy beside the standby | `expect_room_for` allows a host one live copy of a disk. After a move of a single disk, its owner and its only standby would share a host for as long as the VM is apart, so one fault could take both. `standby promote` would not be covered. |
| Have guests wait for all the standbys before the first handoff | Standbys that are in sync fit together, so a failover could complete the move. It does not cover a single disk, and `vm recover` would still fail. |
| Copy the pinned cut with `CopyStore::recover` before the handoff | It leaves the guest's path alone, but every promotion waits for a whole copy, and for the space. The common point moves on meanwhile, so either cuts stop or all the VM's disks are copied. It needs a new kind of copy in the record. This is the fallback. |
| **Keep the pins on the promoted copy until the VM has a new common point** | Recommended. It refuses nothing, covers a single disk, and reuses the undo files. Until then, the first overwrite of each block costs a read and a synced write. |

## The design

The steps are in the order in which they can be tested. Steps 1 and 2 must land together.

1. **Keep the pins** (`volume/src/replica/standby/mod.rs`). `Replica::become_owner` calls `discard_all` before and after `reload`. For a disk that needs a common point, it does neither.
   `reload` already gives the pins undo files, through `move_pins_out_of`. Keep every pin, since only the group knows which is common. The caller is `open` in `agent/src/copy/effects.rs`.
2. **Save before every write of an owner.** The rule at the top of `replica/pins/mod.rs` must hold on each of these paths, so each calls `Pins::save` first:
   - `Tracker::apply_through` (`tracking/tracker/stages.rs`), beside `prepare_for`. That call cannot fail, but this one can. On an error, discard the pins durably and go on with the write.
   - `replay_commits` and `recover` (`tracking/recovery.rs`). They write logged batches into the image while the copy is being opened, so the pins must be loaded before them.
   - Writes without a tracker (`guest.rs`), which go straight to the image. It is simplest to keep a tracker while there are pins, and to discard them if that fails.

   Check mending and growth too. A copy that cannot save must discard its pins first: a pin that has missed one write serves wrong bytes, which is worse than this defect.
3. **Read the cut from an owner** (`replica/standby/cuts.rs`). `with_pins` fails once `is_given_up` is set, and `open_cut` registers its reader with the folder's image, which an owner's writes bypass.
   Open it on the tracker's image under `applying`, as `Tracker::open_snapshot` does, with `open_with_undo`. `StandbyGroup` then works for a mix of owners and standbys.
4. **Find the old point** (`controller/src/http/vms/recovery.rs`). `choose_standby`, `assess::standbys_on` and `new_disks` look only at standbys. They must also accept an owner that reports a pin.
   `common_point_taken_at` is in every copy's report, and `HoldCommonPoint` and `Origin::CommonPoint` name copies by id, so the record may need no new field. Prefer a host whose standbys have a point.
   `new_disks` relies on rewriting the old record to keep its source from being discarded, which must be checked for an owner.
5. **Release the pins** (`reconcile_common_point` in `agent/src/copy/common_point.rs`). An owner discards them when its disk leaves the unit, or when `Cutter::common_point` shows that the new standbys have a point.
6. **Remove the excuses** in `lab/outside/src/check/ownership.rs` (e303c2c6, c743f344), and the limit in `docs/protected-vms.md`, `docs/promises.md` and `common-points.md`. Let torture's mix of VMs move disks to their standbys' host.

## Pitfalls

- **The siblings must keep the same cut.** Today they do because their group is incomplete, so nothing calls `advance`, and `Pins::add` drops the newest pins and not the oldest. Do not list an owner in
  `CommonPoints::list_standby` without checking that again.
- **The VM may stay apart for good,** so the undo files may grow to the disk's size, once for each pin. Release all but the common cut as soon as the group has been read. They must never use the guest's reserve.
- **A promoted copy may move on** before there is a new point. It is then retired, and may be deleted or used as a seed. After a promotion back, its image becomes the successor's. The pins must go with that
  image, or the copy must be kept, and a seed must lose its pins before it is written.
- **Standbys may be moved meanwhile.** `may_replace_standby` takes an incomplete group to have no point to lose, and would discard the sibling's half of the old one.
- **Older binaries write an owner's image without saving.** Keep no pins on an owner while the cluster is at version 8, and make sure that pins left behind by any other writer are never read.
- **The handoff's pause** must not grow by the making of undo files. Folding already passes the pins once a promotion is announced. Measure it.

## Tests to write

- In `lab/simulation/src/vm.rs`, promote one standby, go on writing, cut the power at every step, and compare the old cut sector by sector. Add a mutant for each path of step 2.
- In the acceptance module `common_points`, run both stories of `lab/defects/history/vm_move_to_standbys_loses_common_point.py`. The script checks only that `vm recover` exits 0. The test must also
  overwrite the promoted disk, restart its agent, and compare what is recovered.
