//! An agent makes every disk's decisions and its reports on one thread. That thread must never
//! wait for a lock which is held over I/O, or one slow device would make the whole host look dead.

use std::hint::black_box;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewater_simulation::Peer::{Destination, Standby};
use tidewater_simulation::{World, interleaved};
use tidewater_volume::Volume;
use tidewater_volume::storage::Limits;

/// Only a thread that is blocked takes this long.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Asks `volume` for everything that the agent's deciding thread does.
fn inspect(volume: &Volume) {
    black_box(volume.epochs());
    black_box(volume.activity());
    black_box(volume.durable_position());
    black_box(volume.is_in_doubt());
    black_box(volume.notes().get());
    black_box(volume.highest_known_position());
    black_box(volume.replica().point());
    black_box(volume.gate().is_open());
    black_box(volume.sync_acks().standby());
    black_box(volume.image().failure());
    if let Some(tracker) = volume.tracker() {
        black_box(tracker.fault());
        black_box(tracker.newest_sequence());
        black_box(tracker.applied_until());
        for peer_tracker in tracker.peer_trackers() {
            peer_tracker.map(8);
        }
    }
}

/// Runs `work`, and inspects every copy from another thread in the middle of each of its I/Os.
fn inspect_during(world: &mut World, work: impl FnOnce(&mut World)) {
    let volumes = [None, Some(Destination), Some(Standby)].map(|host| world.volume(host).clone());
    let inspect_all = move || {
        let volumes = volumes.each_ref().map(Arc::clone);
        let (done, finished) = mpsc::channel();
        std::thread::spawn(move || {
            volumes.iter().for_each(|volume| inspect(volume));
            done.send(())
        });
        finished
            .recv_timeout(TIMEOUT)
            .expect("the deciding thread never waits for I/O");
    };
    interleaved(inspect_all, || work(world));
}

fn tracked_world() -> World {
    let mut world = World::new(64, 0..0, Limits::default());
    world.write(0..32);
    world.connect(Destination);
    world
}

#[test]
fn a_report_does_not_wait_for_a_guests_write_or_flush() {
    inspect_during(&mut tracked_world(), |world| {
        world.write(0..8);
        assert!(world.flush());
    });
}

#[test]
fn a_report_does_not_wait_for_either_end_of_a_stream() {
    inspect_during(&mut tracked_world(), |world| {
        world.converge(Destination);
        world.converge(Standby);
    });
}

#[test]
fn a_report_does_not_wait_for_tracking_to_stop() {
    inspect_during(&mut tracked_world(), |world| {
        world.disconnect(Destination);
        world.volume(None).track_only(&[]).unwrap();
    });
}
