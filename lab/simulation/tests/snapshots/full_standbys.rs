//! A standby whose drive fills up stops, and keeps its snapshot or its VM's common point.

use std::sync::Arc;

use tidewater_ownership::{CopyId, Cut, CutId, Epoch, Position, Sequence, Snapshot};
use tidewater_simulation::{SharedDrive, new_identity, seeds};
use tidewater_volume::storage::{
    Directory, Limits, Reserve, WithReserve, expect_room, is_out_of_space,
};
use tidewater_volume::{
    BLOCK_BYTES, RecoveryPoint, SnapshotOffer, SnapshotReceiver, StandbyGroup, Volume, WriteOp,
};

use crate::new_snapshot;

const SIZE_BYTES: u64 = 64 * BLOCK_BYTES;
const HEADROOM_BYTES: u64 = 16 * BLOCK_BYTES;

/// A standby that is full of ones, and keeps those as a snapshot or else as a common point.
struct Standby {
    drive: Arc<SharedDrive>,
    directory: Arc<dyn Directory>,
    volume: Arc<Volume>,
    snapshot: Option<Snapshot>,
}

impl Standby {
    fn new(has_snapshot: bool) -> Self {
        let (drive, reserve) = (SharedDrive::new(), Arc::<Reserve>::default());
        reserve.set_headroom(HEADROOM_BYTES);
        let directory = drive.directory(Limits::default());
        let directory: Arc<dyn Directory> = Arc::new(WithReserve { directory, reserve });
        let volume = Volume::create(Arc::clone(&directory), &new_identity(CopyId(2)), SIZE_BYTES);
        let this = Self {
            drive,
            directory,
            volume: Arc::new(volume.unwrap()),
            snapshot: has_snapshot.then(|| Snapshot {
                size_bytes: SIZE_BYTES,
                ..new_snapshot()
            }),
        };
        this.send(&filled_with(1), 1).unwrap();
        if let Some(snapshot) = this.snapshot.clone() {
            let offer = SnapshotOffer {
                number: 1,
                snapshot,
                anchor: None,
                position: Position::default(),
                bytes: 0,
            };
            let receiver = SnapshotReceiver::begin(&this.volume, &offer).unwrap();
            receiver.finish(0).unwrap();
            this.volume.keep_up_history().unwrap();
        } else {
            let cut = Cut {
                id: CutId(1),
                disks: vec![this.volume.identity().disk],
                taken_at: 0,
            };
            this.volume.replica().mark_cut(cut).unwrap();
            this.send(&filled_with(1), 2).unwrap();
            assert!(this.group().advance().unwrap().is_some());
        }
        this
    }

    fn group(&self) -> StandbyGroup {
        StandbyGroup::from_iter([Arc::clone(&self.volume)])
    }

    fn send(&self, write: &WriteOp, sequence: u64) -> std::io::Result<()> {
        self.volume.replica().apply(write.clone())?;
        self.seal(sequence)
    }

    fn seal(&self, sequence: u64) -> std::io::Result<()> {
        let (epoch, sequence) = (Epoch(1), Sequence(sequence));
        let point = RecoveryPoint {
            position: Position { epoch, sequence },
            taken_at: 0,
        };
        self.volume.replica().seal_point(point, true)
    }

    fn assert_has(&self, newest: u8) {
        let newest_view = self.volume.replica().open_frozen_view(0).unwrap().unwrap();
        let kept = match &self.snapshot {
            Some(snapshot) => self.volume.open_snapshot(snapshot.id).unwrap(),
            None => (self.group().open_one(self.volume.identity().disk, 0)).unwrap(),
        };
        for (view, byte) in [(newest_view, newest), (kept.expect("it is kept"), 1)] {
            assert!(
                view.read(0..SIZE_BYTES)
                    .unwrap()
                    .iter()
                    .all(|it| *it == byte)
            );
        }
    }
}

fn filled_with(byte: u8) -> WriteOp {
    let data = vec![byte; usize::try_from(SIZE_BYTES).unwrap()].into();
    WriteOp::Data { offset: 0, data }
}

#[test]
fn a_fold_whose_room_another_program_has_taken_waits_and_gives_nothing_up() {
    seeds(0..20, || {
        let standby = Standby::new(fastrand::bool());
        standby.send(&filled_with(2), 3).unwrap();
        standby.drive.leave_free(fastrand::u64(..SIZE_BYTES));
        for _ in 0..3 {
            let folded = standby.volume.replica().reset_to_last_point();
            assert!(folded.is_err_and(|it| is_out_of_space(&it)));
        }
        standby.drive.leave_free(4 * SIZE_BYTES);
        standby.volume.replica().reset_to_last_point().unwrap();
        standby.assert_has(2);
    });
}

#[test]
fn a_standby_without_room_for_its_snapshots_old_blocks_stays_at_its_last_point() {
    seeds(0..1, || {
        let standby = Standby::new(true);
        standby.volume.replica().apply(filled_with(2)).unwrap();
        standby.drive.leave_free(HEADROOM_BYTES + SIZE_BYTES / 2);
        assert!(standby.seal(3).is_err_and(|it| is_out_of_space(&it)));
        standby.volume.replica().begin_stream().unwrap();
        standby.assert_has(1);
    });
}

#[test]
fn no_other_copy_is_given_the_room_that_a_fold_will_take() {
    seeds(0..1, || {
        let standby = Standby::new(true);
        standby.send(&filled_with(2), 3).unwrap();
        standby.drive.leave_free(HEADROOM_BYTES + 2 * SIZE_BYTES);
        assert!(expect_room(&*standby.directory, SIZE_BYTES * 3 / 2).is_err());
        standby.volume.replica().reset_to_last_point().unwrap();
        assert_eq!(standby.directory.reserve().claimed_bytes(), 0);
    });
}

#[test]
fn a_standbys_large_trim_needs_room_for_one_step() {
    seeds(0..1, || {
        let standby = Standby::new(true);
        standby.send(&WriteOp::zero(0..SIZE_BYTES), 3).unwrap();
        standby.drive.leave_free(HEADROOM_BYTES);
        standby.volume.replica().reset_to_last_point().unwrap();
        standby.assert_has(0);
    });
}
