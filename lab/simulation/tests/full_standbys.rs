//! A standby whose drive has no room to fold its log is opened all the same.

use std::sync::Arc;

use tidewater_ownership::{CopyId, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::{Directory, Limits, RESERVE_FILE, Reserve, WithReserve};
use tidewater_volume::{RecoveryPoint, Volume, WriteOp};

fn point(sequence: u64) -> RecoveryPoint {
    let position = Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    };
    RecoveryPoint {
        position,
        taken_at: 0,
    }
}

fn with_reserve(disk: &Disk) -> Arc<dyn Directory> {
    let reserve = Arc::new(Reserve::open(Arc::new(disk.clone())).unwrap());
    reserve.resize(1 << 20).unwrap();
    let (directory, file) = (disk.clone(), disk.open(RESERVE_FILE.as_ref()).unwrap());
    file.unwrap().sync().unwrap();
    Arc::new(WithReserve { directory, reserve })
}

#[test]
fn a_standby_without_room_to_fold_reports_its_newest_point_and_serves_it_once_it_has_room() {
    seeds(0..20, || {
        let disk = Disk::new(Limits::default());
        let volume = Volume::create(with_reserve(&disk), &new_identity(CopyId(2)), 1 << 20);
        let volume = volume.unwrap();
        volume.replica().seal_point(point(0), true).unwrap();
        let (offset, data) = (0, vec![7; 256 << 10].into());
        volume
            .replica()
            .apply(WriteOp::Data { offset, data })
            .unwrap();
        volume.replica().seal_point(point(1), true).unwrap();
        disk.crash([Fault::Kill, Fault::PowerCut][fastrand::usize(..2)]);
        drop(volume);
        disk.fill();
        disk.restart();

        let volume = Volume::open(with_reserve(&disk)).unwrap().unwrap();
        let replica = volume.replica();
        assert_eq!(replica.durable_position(), point(1).position);
        assert!(replica.open_frozen_view(u64::MAX).is_err());

        disk.make_room();
        replica.retry_reading().unwrap();
        let view = replica.open_frozen_view(u64::MAX).unwrap().unwrap();
        assert!(view.read(0..256 << 10).unwrap() == [7; 256 << 10]);
    });
}
