//! Requests from a guest that follows the rules of virtio.

use std::os::unix::fs::FileExt;

use tidewater_device::Request;
use virtio_bindings::virtio_blk::*;

use crate::disk::Ram;
use crate::driver::{Driver, INDIRECT, NEXT, OK, Ticket, UNSUPPORTED, USED, WRITABLE};

fn range(sector: u64, sectors: u32, flags: u32) -> Vec<u8> {
    [
        &sector.to_le_bytes()[..],
        &sectors.to_le_bytes(),
        &flags.to_le_bytes(),
    ]
    .concat()
}

#[test]
fn every_kind_of_request_works_on_any_ring() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    let mut ask = |kind, data: &[u8], flags| {
        driver.ring ^= 1;
        let ticket = driver.request(kind, 0, data, flags);
        (driver.status(ticket), driver.read(ticket.data, data.len()))
    };
    assert_eq!(ask(VIRTIO_BLK_T_OUT, &[7; 2048], 0).0, OK);
    assert_eq!(ask(VIRTIO_BLK_T_DISCARD, &range(1, 1, 0), 0).0, OK);
    assert_eq!(ask(VIRTIO_BLK_T_WRITE_ZEROES, &range(3, 1, 1), 0).0, OK);
    assert_eq!(ask(VIRTIO_BLK_T_DISCARD, &range(0, 1, 1), 0).0, UNSUPPORTED);
    assert_eq!(
        ask(VIRTIO_BLK_T_SECURE_ERASE, &range(0, 1, 0), 0).0,
        UNSUPPORTED
    );
    assert_eq!(ask(VIRTIO_BLK_T_FLUSH, &[], 0).0, OK);
    assert_eq!(disk.state.lock().executed.last(), Some(&Request::Flush));
    let expected = [[7; 512], [0; 512], [7; 512], [0; 512]].concat();
    assert_eq!(ask(VIRTIO_BLK_T_IN, &[1; 2048], WRITABLE), (OK, expected));
    assert_eq!(
        ask(VIRTIO_BLK_T_GET_ID, &[1; 20], WRITABLE).1[..4],
        *b"ram\0"
    );
}

#[test]
fn zeroes_free_no_space_without_the_flag_unmap() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    for (kind, data) in [
        (VIRTIO_BLK_T_OUT, vec![7; 1024]),
        (VIRTIO_BLK_T_WRITE_ZEROES, range(1, 1, 0)),
    ] {
        let ticket = driver.request(kind, 0, &data, 0);
        assert_eq!(driver.status(ticket), OK);
    }
    let state = disk.state.lock();
    assert_eq!(state.bytes[..1024], [[7; 512], [0; 512]].concat());
    assert!(
        !state
            .executed
            .iter()
            .any(|it| matches!(it, Request::Zero { .. }))
    );
}

#[test]
fn a_request_may_be_cut_anywhere_and_come_by_an_indirect_table() {
    let disk = Ram::new();
    let mut driver = Driver::on(&disk);
    let data: Vec<u8> = (0..=255).chain(0..=255).collect();
    let whole = driver.place(&[&[1][..], &[0; 15], &data].concat());
    let status = driver.place(&[0xff]);
    let pieces = [
        (whole, 3, NEXT, 2),
        (whole + 103, 425, NEXT, 3),
        (whole + 3, 100, NEXT, 1),
        (status, 1, WRITABLE, 0),
    ];
    let table = driver.place(&Driver::table(&pieces, 0));
    let head = driver.submit(&[(table, 64, INDIRECT, 0)]);
    assert_eq!(
        driver.status(Ticket {
            head,
            data: whole,
            status
        }),
        OK
    );
    assert_eq!(disk.state.lock().bytes[..512], data);
}

#[test]
fn a_driver_that_cannot_flush_has_every_write_made_durable() {
    let disk = Ram::new();
    let mut driver = Driver::new();
    driver.features &= !(1 << VIRTIO_BLK_F_FLUSH);
    driver.connect(&disk);
    assert_eq!(driver.write_and_wait(0, 1), OK);
    assert!(matches!(
        disk.state.lock().executed[..],
        [Request::Write { fua: true, .. }]
    ));
}

#[test]
fn every_page_that_is_written_during_a_migration_is_logged() {
    let mut driver = Driver::on(&Ram::new());
    let log = driver.start_logging();
    let read = driver.request(VIRTIO_BLK_T_IN, 0, &[1; 4608], WRITABLE);
    driver.await_completion(read.head);
    driver.stop();
    let mut bits = [0; 8];
    log.read_exact_at(&mut bits, 0).unwrap();
    let written = [USED, read.data, read.data + 4096, read.status];
    assert_eq!(
        u64::from_le_bytes(bits),
        written
            .iter()
            .map(|address| 1 << (address / 4096))
            .sum::<u64>()
    );
}
