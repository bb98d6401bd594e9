//! A guest that breaks the rules of virtio harms only itself.

use std::os::unix::fs::FileExt;

use virtio_bindings::virtio_blk::{VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};

use crate::disk::{Ram, SIZE_BYTES, SLOW_OFFSET, Slow};
use crate::driver::{Driver, FAILED, INDIRECT, MEMORY_BYTES, NEXT, OK, RING_SIZE, WRITABLE};

#[test]
fn no_malformed_request_reaches_the_disk_or_stops_the_ring() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    let write = (driver.header(VIRTIO_BLK_T_OUT, 0), 16, NEXT, 1);
    let read = (driver.header(VIRTIO_BLK_T_IN, 0), 16, NEXT, 1);
    let beyond = (
        driver.header(VIRTIO_BLK_T_OUT, SIZE_BYTES as u64),
        16,
        NEXT,
        1,
    );
    let data = driver.place(&[1; 512]);
    let status = (driver.place(&[0xff]), 1, WRITABLE, 0);
    let nested = driver.place(&Driver::table(&[(data, 16, INDIRECT, 0)], 0));
    let chains: [&[_]; 12] = [
        &[write, (data, 512, NEXT, 0)],
        &[write, (data, 512, NEXT, RING_SIZE)],
        &[write, (data, 512, 0, 0)],
        &[(write.0, 15, NEXT, 1), status],
        &[write, (data, 511, NEXT, 2), status],
        &[write, (data, u32::MAX, NEXT, 2), status],
        &[read, (data, u32::MAX - 511, WRITABLE | NEXT, 2), status],
        &[write, (MEMORY_BYTES - 1, 512, NEXT, 2), status],
        &[write, (u64::MAX - 100, 512, NEXT, 2), status],
        &[write, (status.0, 1, WRITABLE | NEXT, 2), (data, 512, 0, 0)],
        &[beyond, (data, 512, NEXT, 2), status],
        &[(nested, 16, INDIRECT, 0)],
    ];
    for chain in chains {
        let head = driver.submit(chain);
        driver.await_completion(head);
        assert!(
            [0xff, FAILED].contains(&driver.read(status.0, 1)[0]),
            "{chain:?}"
        );
    }
    assert_eq!(disk.state.lock().executed, []);
    assert_eq!(driver.write_and_wait(0, 1), OK);
}

#[test]
fn a_write_is_what_the_buffer_held_when_it_was_taken() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    disk.slow.send_replace(Slow::Held);
    let slow = driver.write(SLOW_OFFSET, 1);
    assert_eq!(driver.write_and_wait(0, 2), OK);
    driver.memory.write_all_at(&[9; 512], slow.data).unwrap();
    disk.slow.send_replace(Slow::Passes);
    assert_eq!(driver.status(slow), OK);
    assert_eq!(disk.state.lock().bytes[64 << 10], 1);
}

#[test]
fn a_broken_ring_leaves_the_others_working() {
    for head in [RING_SIZE, u16::MAX, 0] {
        let disk = Ram::new();
        let mut driver = Driver::on(&disk);
        disk.slow.send_replace(Slow::Held);
        driver.write(SLOW_OFFSET, 1);
        driver.offer(head);
        driver.ring = 1;
        assert_eq!(driver.write_and_wait(0, 2), OK);
        disk.slow.send_replace(Slow::Passes);
        assert_eq!(driver.stop(), [1, 1]);
    }
}

#[test]
fn memory_full_of_noise_never_ends_the_server() {
    let seed =
        std::env::var("TIDEWATER_SEED").map_or(fastrand::u64(..), |seed| seed.parse().unwrap());
    println!("seed {seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in 0..300 {
        let mut driver = Driver::on(&Ram::new());
        driver.start_logging();
        // Mostly zeroes and small numbers, or hardly any would get past the first check.
        let mut byte = || [0, 0, 0, 0, 0, 0, random.u8(..8), random.u8(..)][random.usize(..8)];
        let noise: Vec<u8> = (0..64 << 10).map(|_| byte()).collect();
        driver.memory.write_all_at(&noise, 0).unwrap();
        driver.offer(0);
        driver.ring = 1;
        driver.offer(0);
        // The server handles a message before it looks at the rings. This extra message makes it
        // look at them before they are stopped.
        vhost::VhostBackend::get_features(driver.frontend()).unwrap();
        driver.stop();
        driver.hang_up().join().unwrap().unwrap();
    }
}
