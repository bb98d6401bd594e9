//! One recovery point of a standby, as a read-only block device.

use std::sync::Arc;

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_volume::{ByteRange, FrozenView, LentSalvage, unblock};

/// A device that keeps showing the same recovery point while the standby receives newer ones.
#[derive(Debug)]
pub(crate) struct FrozenDevice(pub Arc<FrozenView>);

impl BlockDevice for FrozenDevice {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        execute(&self.0, request, FrozenView::read).await
    }
}

/// Like [`FrozenDevice`], for another copy of the same disk. A lost sector is no error, but reads as its mark.
#[derive(Debug)]
pub(crate) struct FrozenWithMarks(pub Arc<FrozenView>);

impl BlockDevice for FrozenWithMarks {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        execute(&self.0, request, FrozenView::read_with_marks).await
    }
}

/// Like [`FrozenWithMarks`], for an owner that has nothing else. A sector that stays unreadable gets a mark too.
#[derive(Debug)]
pub(crate) struct SalvagedView(pub Arc<LentSalvage>);

impl BlockDevice for SalvagedView {
    fn size_bytes(&self) -> u64 {
        self.0.frozen_view().size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let salvage = Arc::clone(&self.0);
        execute(self.0.frozen_view(), request, move |_, it| salvage.read(it)).await
    }
}

async fn execute(
    frozen_view: &Arc<FrozenView>,
    request: Request,
    read: impl FnOnce(&FrozenView, ByteRange) -> Result<Vec<u8>, Error> + Send + 'static,
) -> Result<Reply, Error> {
    let frozen_view = Arc::clone(frozen_view);
    unblock(move || match request {
        Request::Read { offset, length } => Ok(Reply::Data(
            read(&frozen_view, offset..offset + u64::from(length))?.into(),
        )),
        Request::Extents { offset, length } => frozen_view
            .extents(offset..offset + length)
            .map(Reply::Extents),
        Request::Flush => Ok(Reply::Done),
        Request::Write { .. } | Request::Zero { .. } => Err(Error::ReadOnly),
    })
    .await
}
