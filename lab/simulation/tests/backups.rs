//! The change record of a backup stays exact through the faults and handoffs that it must survive.

use tidewater_simulation::{Fault, Peer, World, seeds};
use tidewater_volume::storage::Limits;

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
