//! The server writes only what the driver has given to the device.

use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use vhost::VhostBackend;
use vhost::vhost_user::Frontend;
use virtio_bindings::virtio_blk::VIRTIO_BLK_T_IN;
use virtio_bindings::virtio_config::VIRTIO_F_RING_PACKED;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

use crate::disk::Ram;
use crate::driver::{Driver, FAILED, MEMORY_BYTES, OK, RING_SIZE, USED, WRITABLE};

const USED_BYTES: u64 = 4 + 8 * RING_SIZE as u64;

#[test]
fn a_variable_behind_the_ring_is_neither_changed_nor_taken_for_a_mark() {
    for variable in [0, 256, 0x8643, u16::MAX] {
        let disk = Ram::new();
        disk.state.lock().expects_boot = true;
        let mut driver = Driver::new();
        let bytes = variable.to_le_bytes();
        (driver.memory.write_all_at(&bytes, USED + USED_BYTES)).unwrap();
        let read = driver.request(VIRTIO_BLK_T_IN, 0, &[1; 512], WRITABLE);
        let everything = MEMORY_BYTES.try_into().unwrap();
        let before = driver.read(0, everything);

        driver.connect(&disk);
        assert_eq!(driver.status(read), OK);
        driver.hang_up().join().unwrap().unwrap();
        driver.connect(&disk);
        driver.stop();

        let given = [
            USED..USED + USED_BYTES,
            read.data..read.data + 512,
            read.status..read.status + 1,
        ];
        for (address, (old, new)) in (0..).zip(before.into_iter().zip(driver.read(0, everything))) {
            let is_given = given.iter().any(|range| range.contains(&address));
            assert!(old == new || is_given, "{address:#x} has changed");
        }
    }
}

#[test]
fn a_layout_of_rings_that_was_not_offered_is_refused() {
    for feature in [VIRTIO_F_RING_PACKED, VIRTIO_RING_F_EVENT_IDX] {
        let (ours, theirs) = UnixStream::pair().unwrap();
        let frontend = Frontend::from_stream(ours, 1);
        frontend.set_features(1 << feature).unwrap();
        drop(frontend);
        let error = Ram::new().serve(theirs).unwrap_err().to_string();
        assert!(error.contains("were not offered"), "{error}");
    }
}

/// Returns a guest whose first ring holds a completion in every entry, none of which it has read.
fn with_full_ring(disk: &Ram) -> Driver {
    let mut driver = Driver::on(disk);
    let tickets = Vec::from_iter((0..RING_SIZE).map(|head| driver.write_indirectly(head, 1)));
    for ticket in tickets {
        assert_eq!(driver.status(ticket), OK);
    }
    driver
}

/// Makes one more write on the first ring, and returns its status.
fn write_again(driver: &mut Driver) -> u8 {
    driver.ring = 0;
    let (ticket, began) = (driver.write_indirectly(0, 2), Instant::now());
    while driver.read(USED + 2, 2) != (RING_SIZE + 1).to_le_bytes() {
        assert!(began.elapsed() < Duration::from_secs(120), "no answer");
        std::thread::yield_now();
    }
    driver.read(ticket.status, 1)[0]
}

#[test]
fn a_full_ring_keeps_its_completions_through_a_restart_and_a_migration() {
    for migrates in [false, true] {
        let disk = Ram::new();
        let mut driver = with_full_ring(&disk);
        let entries = driver.read(USED + 4, 8 * usize::from(RING_SIZE));
        if migrates {
            driver.stop();
            driver.discard_inflight_region();
            disk.lose_writes();
        }
        driver.hang_up().join().unwrap().unwrap();
        driver.connect(&disk);
        assert_eq!(driver.read(USED + 4, entries.len()), entries);
        assert_eq!(write_again(&mut driver), OK);
    }
}

#[test]
fn a_full_ring_that_has_left_a_dead_server_goes_on_unless_writes_were_lost() {
    for (has_witness, loses, expected) in [
        (true, false, OK),
        (true, true, FAILED),
        (false, false, OK),
        (false, true, FAILED),
    ] {
        let disk = Ram::new();
        let mut driver = with_full_ring(&disk);
        driver.ring = 1;
        assert!(!has_witness || driver.write_and_wait(0, 1) == OK);
        driver.hang_up().join().unwrap().unwrap();
        driver.discard_inflight_region();
        loses.then(|| disk.lose_writes());
        driver.connect(&disk);
        assert_eq!(write_again(&mut driver), expected);
    }
}
