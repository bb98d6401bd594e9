//! The change record of a backup stays exact through the faults and handoffs that it must survive.

use std::sync::Arc;

use tidewater_ownership::{BackupId, CopyId, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, Peer, World, new_identity, seeds};
use tidewater_volume::storage::Limits;
use tidewater_volume::{BlockRange, RecoveryPoint, Volume, WriteOp};

const SECTORS: u64 = 160;

fn backed_up_world() -> World {
    let mut world = World::new(SECTORS, 0..0, Limits::default());
    world.write(0..SECTORS);
    world.back_up(fastrand::bool());
    world
}

#[test]
fn a_change_record_survives_a_move_a_promotion_and_a_power_cut() {
    seeds(0..40, || {
        let mut world = backed_up_world();
        world.write(8..9);
        world.hand_over(Peer::Destination);
        world.write(17..25);
        world.hand_over(Peer::Standby);
        world.write(80..88);
        assert!(world.flush());
        world.crash(None, Fault::PowerCut);
        assert_eq!(world.changes_since_backup(), Some(vec![1, 2, 3, 10]));
    });
}

#[test]
fn a_power_cut_right_after_the_first_backup_leaves_nothing_marked() {
    seeds(0..40, || {
        let mut world = backed_up_world();
        world.crash(None, Fault::PowerCut);
        assert_eq!(world.changes_since_backup(), Some(vec![]));
    });
}

#[test]
fn a_standby_that_takes_the_disk_alone_knows_the_changes() {
    seeds(0..40, || {
        let mut world = backed_up_world();
        world.write(8..9);
        world.converge(Peer::Standby);
        world.exchange(Peer::Standby);
        (0..3).for_each(|_| world.step_sharing());
        world.write(80..88);
        world.converge(Peer::Standby);
        world.crash(Some(Peer::Standby), Fault::PowerCut);
        world.write(17..18);
        world.converge(Peer::Standby);
        assert_eq!(world.changes_after_failover(), Some(vec![1, 2, 10]));
    });
}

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

fn standby_at_first_point() -> (Disk, Volume) {
    let disk = Disk::new(Limits::default());
    let identity = new_identity(CopyId(2));
    let volume = Volume::create(Arc::new(disk.clone()), &identity, 1 << 20).unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    (disk, volume)
}

/// A standby that took the disk from an earlier point would differ from the backup in blocks that no record lists.
#[test]
fn a_standby_begins_no_change_record_before_it_durably_has_the_backups_writes() {
    let (_disk, volume) = standby_at_first_point();
    let replica = volume.replica();
    let begin = || replica.begin_change_record(BackupId(1), point(2).position);
    assert!(begin().is_err(), "a standby that is behind keeps no record");
    replica.seal_point(point(2), false).unwrap();
    assert!(begin().is_err(), "a standby that is behind keeps no record");
    replica.seal_point(point(2), true).unwrap();
    assert!(begin().unwrap().is_some());
}

/// The journal is emptied after the fold, so that no replay can list the block again.
#[test]
fn a_folded_block_stays_in_a_standbys_change_record_after_a_power_cut() {
    seeds(0..40, || {
        let (disk, volume) = standby_at_first_point();
        let (replica, id) = (volume.replica(), BackupId(1));
        let record = replica.begin_change_record(id, point(1).position);
        replica
            .confirm_change_record(&record.unwrap().unwrap())
            .unwrap();
        let data = vec![1; 4096].into();
        replica.apply(WriteOp::Data { offset: 0, data }).unwrap();
        replica.seal_point(point(2), true).unwrap();
        replica.reset_to_last_point().unwrap();

        disk.crash(Fault::PowerCut);
        disk.restart();
        let volume = Volume::open(Arc::new(disk)).unwrap().unwrap();
        volume.track_only(&[]).unwrap();
        volume.become_owner().unwrap();
        let parts = volume.changes_since(id).unwrap();
        let listed = Vec::from_iter(parts.iter().flat_map(|part| part.runs()));
        assert!(
            listed == [BlockRange::single(0)],
            "a folded block stays listed"
        );
    });
}

/// Trims all of a full disk that has a frozen view. Returns what the frozen view then reads, and whether it was
/// given up before the trim was staged.
fn trim_under_frozen_view(trim_wait: std::time::Duration) -> (Option<Vec<u8>>, bool) {
    let disk = Disk::new(Limits {
        trim_wait,
        ..Limits::default()
    });
    let volume = Volume::create(Arc::new(disk), &new_identity(CopyId(1)), 1 << 16).unwrap();
    let volume = Arc::new(volume);
    volume.become_owner().unwrap();
    let data = vec![7; 1 << 16].into();
    (volume.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
    let frozen_view = volume.open_owner_view(u64::MAX).unwrap();
    volume.write_blocking(&WriteOp::zero(0..1 << 16)).unwrap();
    let is_given_up_at_once = frozen_view.was_trimmed();
    volume.apply_staged().unwrap();
    (frozen_view.read(0..1 << 16).ok(), is_given_up_at_once)
}

#[test]
fn a_trim_that_would_wait_too_long_gives_up_an_owners_frozen_view() {
    let patient = trim_under_frozen_view(std::time::Duration::from_hours(1));
    assert_eq!(patient, (Some(vec![7; 1 << 16]), false));
    assert_eq!(
        trim_under_frozen_view(std::time::Duration::ZERO),
        (None, true)
    );
}
