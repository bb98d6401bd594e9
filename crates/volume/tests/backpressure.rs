//! Guests' writes while a move applies backpressure.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use tidewater_device::Request;
use tidewater_ownership::{
    AttachMode, AttachmentNumber, Change, CopyId, CopyLocation, DiskId, DiskRecord, Epoch, Origin,
    Requester,
};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Identity, Volume};

const SIZE_BYTES: u64 = 1 << 20;

#[tokio::test]
async fn a_successors_large_write_that_waits_for_a_handover_does_not_hold_up_the_holder() {
    let owner = CopyLocation {
        host: "ash".parse().unwrap(),
        copy: CopyId(1),
    };
    let mut record = DiskRecord::new(
        DiskId::nil(),
        "db".parse().unwrap(),
        SIZE_BYTES,
        Origin::Zeroes,
        owner,
    );
    record.epoch = Epoch(1);
    for (host, mode) in [
        ("ash", AttachMode::Exclusive),
        ("birch", AttachMode::Successor),
    ] {
        let attach = Change::Attach(host.parse().unwrap(), mode);
        record = record.apply(&attach, 0).unwrap().record;
    }
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let name = record.name.clone();
    let identity = Identity {
        disk: record.id,
        name,
        copy: CopyId(1),
        image: "image".into(),
    };
    let volume = Arc::new(Volume::create(directory, &identity, SIZE_BYTES).unwrap());
    volume.gate().learn_attachments(&record.attachments);
    volume.gate().enforce_attachments(&record.attachments).await;
    volume.gate().open();
    volume.backpressure().grant(Some(CopyId(2)));
    volume.backpressure().set_limit(CopyId(2), Some(SIZE_BYTES));

    let write = |attachment, bytes| {
        let request = Request::Write {
            offset: 0,
            data: vec![1; bytes].into(),
            fua: false,
        };
        volume.execute(
            Requester::Attached(AttachmentNumber(attachment)),
            request,
            pending(),
        )
    };
    let context = &mut Context::from_waker(Waker::noop());
    let mut successors = pin!(write(2, 1 << 20));
    assert!(successors.as_mut().poll(context).is_pending());
    // Nothing here ever answers the successor, so a write that waits behind it never ends.
    let written = tokio::time::timeout(Duration::from_secs(60), write(1, 512)).await;
    written.unwrap().unwrap();
    assert!(successors.poll(context).is_pending());
}
