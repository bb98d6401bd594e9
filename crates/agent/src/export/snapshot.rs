//! One recovery point of a standby, as a read-only block device.

use std::sync::Arc;

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_volume::{ByteRange, LentSalvage, SnapshotReader, unblock};

/// A device that keeps showing the same recovery point while the standby receives newer ones.
#[derive(Debug)]
pub(crate) struct SnapshotDevice(pub Arc<SnapshotReader>);

impl BlockDevice for SnapshotDevice {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        execute(&self.0, request, SnapshotReader::read).await
    }
}

/// Like [`SnapshotDevice`], for another copy of the same disk. A lost sector is no error, but reads as its mark.
#[derive(Debug)]
pub(crate) struct SnapshotWithMarks(pub Arc<SnapshotReader>);

impl BlockDevice for SnapshotWithMarks {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        execute(&self.0, request, SnapshotReader::read_with_marks).await
    }
}

/// Like [`SnapshotWithMarks`], for an owner that has nothing else. A sector that stays unreadable gets a mark too.
#[derive(Debug)]
pub(crate) struct SalvagedSnapshot(pub Arc<LentSalvage>);

impl BlockDevice for SalvagedSnapshot {
    fn size_bytes(&self) -> u64 {
        self.0.snapshot().size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let salvage = Arc::clone(&self.0);
        execute(self.0.snapshot(), request, move |_, it| salvage.read(it)).await
    }
}

async fn execute(
    snapshot: &Arc<SnapshotReader>,
    request: Request,
    read: impl FnOnce(&SnapshotReader, ByteRange) -> Result<Vec<u8>, Error> + Send + 'static,
) -> Result<Reply, Error> {
    let snapshot = Arc::clone(snapshot);
    unblock(move || match request {
        Request::Read { offset, length } => Ok(Reply::Data(
            read(&snapshot, offset..offset + u64::from(length))?.into(),
        )),
        Request::Extents { offset, length } => snapshot
            .extents(offset..offset + length)
            .map(Reply::Extents),
        Request::Flush => Ok(Reply::Done),
        Request::Write { .. } | Request::Zero { .. } => Err(Error::ReadOnly),
    })
    .await
}
