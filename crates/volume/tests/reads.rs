//! A guest's read, racing writes from another connection on a real file.

mod common;

use std::sync::Arc;

use tidewater_device::{Reply, Request};
use tidewater_ownership::Requester;
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Volume, WriteOp};

const BYTES: u32 = 256 << 10;

async fn race(is_tracked: bool) {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Arc::new(Volume::create(directory, &common::identity(), BYTES.into()).unwrap());
    volume.gate().open();
    if is_tracked {
        volume.track(|_| Ok(())).unwrap();
    }

    let writer = Arc::clone(&volume);
    let writing = std::thread::spawn(move || {
        for fill in (0..=u8::MAX)
            .cycle()
            .take(if is_tracked { 200 } else { 5000 })
        {
            writer
                .write_blocking(&WriteOp::Data {
                    offset: 0,
                    data: vec![fill; BYTES as usize].into(),
                })
                .unwrap();
            writer.apply_staged().unwrap();
        }
    });
    while !writing.is_finished() {
        let read = volume.execute(
            Requester::Plain,
            Request::Read {
                offset: 0,
                length: BYTES,
            },
            std::future::pending(),
        );
        let Reply::Data(data) = read.await.unwrap() else {
            panic!("a read returns data")
        };
        assert!(
            data.chunks(512).all(|sector| sector == [sector[0]; 512]),
            "a sector is torn"
        );
    }
    writing.join().unwrap();
}

#[tokio::test]
async fn no_read_sees_half_a_sector() {
    race(false).await;
}

#[tokio::test]
async fn no_read_sees_half_a_sector_while_writes_are_tracked() {
    race(true).await;
}
