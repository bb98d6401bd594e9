//! One recovery point of a standby, as a read-only block device.

use std::sync::Arc;

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_volume::{SnapshotReader, unblock};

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
        let snapshot = Arc::clone(&self.0);
        unblock(move || match request {
            Request::Read { offset, length } => Ok(Reply::Data(
                snapshot.read(offset..offset + u64::from(length))?.into(),
            )),
            Request::Extents { offset, length } => snapshot
                .extents(offset..offset + length)
                .map(Reply::Extents),
            Request::Flush => Ok(Reply::Done),
            Request::Write { .. } | Request::Zero { .. } => Err(Error::ReadOnly),
        })
        .await
    }
}
