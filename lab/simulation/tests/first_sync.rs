//! The first sync after tracking has begun also stands for the writes from before.

use std::pin::pin;
use std::sync::Arc;
use std::thread;

use futures_util::FutureExt;
use tidewater_ownership::CopyId;
use tidewater_simulation::{Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::Limits;
use tidewater_volume::{Volume, WriteOp, block_on};

fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        thread::yield_now();
    }
}

#[test]
fn a_flush_covers_a_write_that_was_in_flight_when_tracking_began() {
    seeds(0..20, || {
        let disk = Disk::new(Limits::default());
        let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), 4096);
        let volume = Arc::new(volume.unwrap());
        disk.hold_writes(true);
        let mut write = pin!(volume.write(WriteOp::Data {
            offset: 0,
            data: vec![7; 4096].into(),
        }));
        assert!(write.as_mut().now_or_never().is_none());

        thread::scope(|scope| {
            scope.spawn(|| volume.track(|_| Ok(())).unwrap());
            wait_until(|| disk.drains() == 1);
            let early_flush = scope.spawn(|| volume.flush().unwrap());
            wait_until(|| disk.drains() == 2 || early_flush.is_finished());
            disk.hold_writes(false);
            block_on(write).unwrap();
        });
        volume.flush().unwrap();

        disk.crash(Fault::PowerCut);
        disk.restart();
        let reopened = Volume::open(Arc::new(disk)).unwrap().unwrap();
        assert!(
            reopened.image().read(0..4096).unwrap() == [7; 4096],
            "a flushed write survives"
        );
    });
}
