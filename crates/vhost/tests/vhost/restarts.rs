//! A guest outlives its server, and may change hosts.

use tidewater_device::Request;

use crate::disk::{Ram, SLOW_OFFSET, Slow};
use crate::driver::{Driver, FAILED, OK};

fn restart(driver: &mut Driver, disk: &Ram) {
    driver.hang_up().join().unwrap().unwrap();
    driver.connect(disk);
}

#[test]
fn only_unanswered_requests_are_replayed_though_later_ones_overtook_them() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    disk.slow.send_replace(Slow::Held);
    let (slow, old) = (driver.write(SLOW_OFFSET, 1), driver.write(0, 2));
    assert_eq!(driver.status(old), OK);
    // Replaying the old write would bury this one, which the other ring has had its answer to.
    driver.ring = 1;
    assert_eq!(driver.write_and_wait(0, 3), OK);
    driver.ring = 0;

    let dying = driver.hang_up();
    disk.slow.send_replace(Slow::Lost);
    dying.join().unwrap().unwrap();
    let late = driver.write(512, 4);
    disk.slow.send_replace(Slow::Passes);
    driver.connect(&disk);

    assert_eq!((driver.status(slow), driver.status(late)), (OK, OK));
    driver.stop();
    assert_eq!(driver.answers(), [old.head, slow.head, late.head]);
    let state = disk.state.lock();
    assert_eq!(
        (
            state.executed.iter().filter(|it| it.is_write()).count(),
            state.bytes[0],
            state.bytes[64 << 10]
        ),
        (4, 3, 1)
    );
}

#[test]
fn a_ring_stops_only_once_its_requests_are_answered() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    disk.slow.send_replace(Slow::Held);
    driver.write(SLOW_OFFSET, 1);
    assert_eq!(driver.write_and_wait(0, 2), OK);
    let stopping = std::thread::spawn(move || (driver.stop(), driver.answers().len()));
    disk.slow.send_replace(Slow::Passes);
    assert_eq!(stopping.join().unwrap(), ([2, 0], 2));
}

#[test]
fn a_loss_that_only_the_next_server_can_see_brings_errors_until_a_reset() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    assert_eq!(driver.write_and_wait(0, 1), OK);
    disk.lose_writes();
    for _ in 0..2 {
        restart(&mut driver, &disk);
        assert_eq!(driver.write_and_wait(0, 2), FAILED);
    }
    assert_eq!(Driver::on(&disk).write_and_wait(0, 3), OK);
}

#[test]
fn a_loss_before_the_first_request_is_none_of_the_guests() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    disk.lose_writes();
    assert_eq!(driver.write_and_wait(0, 1), OK);
}

/// The status of a guest's first write on another host, after `leave` on the first.
fn status_after_migration(leave: impl FnOnce(&mut Driver, &Ram)) -> u8 {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    assert_eq!(driver.write_and_wait(0, 1), OK);
    leave(&mut driver, &disk);
    driver.hang_up().join().unwrap().unwrap();
    driver.forget_notes();
    driver.connect(&disk);
    driver.write_and_wait(0, 2)
}

#[test]
fn a_guest_that_leaves_has_its_writes_made_durable_and_so_can_lose_none() {
    let status = status_after_migration(|driver, disk| {
        driver.stop();
        assert_eq!(disk.state.lock().executed.last(), Some(&Request::Flush));
        disk.lose_writes();
    });
    assert_eq!(status, OK);
}

#[test]
fn a_loss_that_an_idle_guest_has_not_met_follows_it_to_another_host() {
    let status = status_after_migration(|driver, disk| {
        disk.lose_writes();
        driver.stop();
    });
    assert_eq!(status, FAILED);
}

#[test]
fn a_guest_that_left_a_dead_server_gets_errors_and_no_guesses() {
    assert_eq!(status_after_migration(|_, _| {}), FAILED);
}
