//! Shared memory that faults ends one connection, and loses no request. Shrinking a file makes its
//! pages fault just as a full file system does.

use vhost::VhostBackend;
use virtio_bindings::virtio_blk::{VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};

use crate::disk::Ram;
use crate::driver::{Driver, MEMORY_BYTES, NEXT, OK, Ticket, WRITABLE};

/// Connects a guest, and waits until the server has mapped its memory and served a write.
fn running(mut driver: Driver, disk: &Ram) -> Driver {
    driver.connect(disk);
    assert_eq!(driver.write_and_wait(0, 1), OK);
    driver
}

fn await_fault(driver: &mut Driver) {
    let error = driver.await_failure().to_string();
    assert!(error.contains("memory is unavailable"), "{error}");
}

#[test]
fn a_request_whose_buffer_faults_is_run_by_the_next_server() {
    for (kind, flags) in [(VIRTIO_BLK_T_IN, WRITABLE), (VIRTIO_BLK_T_OUT, 0)] {
        let disk = Ram::new();
        let mut driver = running(Driver::new(), &disk);
        let mut bystander = running(Driver::new(), &disk);
        let data = MEMORY_BYTES / 2;
        driver.memory.set_len(data).unwrap();
        let header = driver.header(kind, 0);
        let status = driver.place(&[0xff]);
        let head = driver.submit(&[
            (header, 16, NEXT, 1),
            (data, 512, flags | NEXT, 2),
            (status, 1, WRITABLE, 0),
        ]);
        await_fault(&mut driver);
        assert!(!driver.completed_heads().contains(&head));
        assert_eq!(disk.state.lock().bytes[0], 1);
        assert_eq!(bystander.write_and_wait(512, 2), OK);

        driver.memory.set_len(MEMORY_BYTES).unwrap();
        driver.connect(&disk);
        assert_eq!(driver.status(Ticket { head, data, status }), OK);
        assert_eq!(driver.read(data, 512), disk.state.lock().bytes[..512]);
    }
}

#[test]
fn a_ring_that_faults_ends_the_connection() {
    let mut driver = running(Driver::new(), &Ram::new());
    driver.memory.set_len(0).unwrap();
    // The server looks at the rings after each message, unless it has found the fault already.
    driver.frontend().get_features().ok();
    await_fault(&mut driver);
}

#[test]
fn an_inflight_region_that_faults_lets_no_write_through() {
    let disk = Ram::new();
    let mut driver = Driver::new();
    let inflight = driver.unseal_inflight_region();
    let mut driver = running(driver, &disk);
    inflight.set_len(0).unwrap();
    driver.write(0, 2);
    await_fault(&mut driver);
    assert_eq!(disk.state.lock().bytes[0], 1);
}

#[test]
fn no_request_is_completed_once_the_dirty_log_has_faulted() {
    let mut driver = running(Driver::new(), &Ram::new());
    driver.start_logging().set_len(0).unwrap();
    let ticket = driver.write(0, 2);
    await_fault(&mut driver);
    assert!(!driver.completed_heads().contains(&ticket.head));
}
