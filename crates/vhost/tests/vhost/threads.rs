//! A guest's busy rings get threads of their own.

use std::thread;
use std::time::{Duration, Instant};

use crate::disk::{Ram, SLOW_OFFSET, Slow};
use crate::driver::{Driver, FAILED, OK, RING_SIZE, Ticket};

/// Keeps both rings busy until the second has been lent. Two of its writes are held, one from before that and one from after.
fn with_writes_held_by_a_helper() -> (Ram, Driver, [Ticket; 2]) {
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(120) {
        let disk = Ram::new();
        disk.state.lock().work = Duration::from_millis(5);
        disk.slow.send_replace(Slow::Held);
        let mut driver = Driver::on(&disk);
        driver.ring = 1;
        let early = driver.write(SLOW_OFFSET, 7);
        for _ in 0..3 {
            let tickets = [0, 1, 0, 1].map(|ring| {
                driver.ring = ring;
                driver.write(0, 1)
            });
            tickets
                .iter()
                .for_each(|it| assert_eq!(await_status(&driver, *it), OK));
        }
        let held = driver.write(SLOW_OFFSET, 7);
        let behind = driver.write(0, 1);
        assert_eq!(await_status(&driver, behind), OK);
        if disk.state.lock().is_slow_write_on_helper {
            return (disk, driver, [early, held]);
        }
    }
    panic!("no ring was lent");
}

/// Unlike [`Driver::status`], this works for either ring.
fn await_status(driver: &Driver, ticket: Ticket) -> u8 {
    let start = Instant::now();
    while driver.read(ticket.status, 1) == [0xff] {
        assert!(start.elapsed() < Duration::from_secs(120), "no answer");
        thread::yield_now();
    }
    driver.read(ticket.status, 1)[0]
}

#[test]
fn a_message_does_not_wait_for_a_helpers_request_but_stopping_its_ring_does() {
    let (disk, mut driver, held) = with_writes_held_by_a_helper();
    driver.start_logging();

    disk.slow.send_replace(Slow::Passes);
    assert_eq!(driver.stop(), [6, 9]);
    assert_eq!(held.map(|it| driver.read(it.status, 1)[0]), [OK; 2]);
}

#[test]
fn the_next_server_does_a_request_that_a_helper_had_taken() {
    let (disk, mut driver, held) = with_writes_held_by_a_helper();
    let server = driver.hang_up();
    while !disk.state.lock().is_hung_up {
        thread::yield_now();
    }
    disk.slow.send_replace(Slow::Lost);
    server.join().unwrap().unwrap();

    disk.slow.send_replace(Slow::Passes);
    driver.connect(&disk);
    assert_eq!(held.map(|it| driver.status(it)), [OK; 2]);
    assert_eq!(disk.state.lock().bytes[64 << 10], 7);
}

#[test]
fn a_loss_that_a_helper_meets_fails_every_ring() {
    let (disk, mut driver, held) = with_writes_held_by_a_helper();
    disk.lose_writes();
    disk.slow.send_replace(Slow::Passes);
    assert_eq!(held.map(|it| driver.status(it)), [FAILED; 2]);

    disk.state.lock().write_session = Default::default();
    driver.ring = 0;
    let next = driver.write(0, 2);
    assert_eq!(await_status(&driver, next), FAILED);
}

/// The driver kicks only while the whole word of flags is zero, as libblkio does, and a full ring has its mark there.
#[test]
fn a_helper_finds_a_request_on_a_full_ring_without_a_kick() {
    let start = Instant::now();
    // A ring is lent for a second, so a slow machine may need several tries. Its own thread finds the request otherwise.
    while start.elapsed() < Duration::from_secs(120) {
        let (disk, mut driver, held) = with_writes_held_by_a_helper();
        disk.slow.send_replace(Slow::Passes);
        disk.state.lock().work = Duration::ZERO;
        assert_eq!(held.map(|it| await_status(&driver, it)), [OK; 2]);
        for head in 0..RING_SIZE {
            let ticket = driver.write_indirectly(head, 1);
            assert_eq!(await_status(&driver, ticket), OK);
        }
        // This outlasts the helper's polling. A shorter time could only hide the flaw.
        thread::sleep(Duration::from_millis(100));
        assert!(!driver.is_told_to_kick());
        disk.state.lock().is_slow_write_on_helper = false;
        let unkicked = driver.write(SLOW_OFFSET, 2);
        assert_eq!(await_status(&driver, unkicked), OK);
        if disk.state.lock().is_slow_write_on_helper {
            return;
        }
    }
    panic!("the request has always waited for the ring to be recalled");
}
