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

#[test]
fn a_read_that_is_not_polled_holds_up_no_write() {
    use futures_util::FutureExt;
    use tidewater_volume::storage::block_on;

    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Arc::new(Volume::create(directory, &common::identity(), BYTES.into()).unwrap());
    let checksums = volume.image().checksums().unwrap();
    checksums.start();
    checksums.keep_up().unwrap();
    let mut neglected = volume.image().submit_read(0..4096);
    block_on(async { (&mut neglected).now_or_never() });

    let (done, has_ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let data = vec![1; 4096].into();
        (volume.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
        done.send(volume.image().read(0..4096).unwrap())
    });
    let read = has_ended.recv_timeout(std::time::Duration::from_secs(60));
    assert_eq!(read.expect("the write has ended"), [1; 4096]);
}
