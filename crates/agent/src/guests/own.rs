//! This host's own copy, as one connection sees it. It never forwards.

use std::sync::Arc;

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_volume::{Frozen, unblock};
use tokio_util::sync::CancellationToken;

use crate::copy::Copy;

/// It is bound to the copy, so once that is stale it refuses for good, even if the disk comes back.
#[derive(Debug)]
pub(crate) struct OwnCopy {
    copy: Arc<Copy>,
    hung_up: CancellationToken,
}

/// One point of a standby.
#[derive(Debug)]
pub(super) struct FrozenPoint(pub Arc<Frozen>);

impl OwnCopy {
    pub(crate) fn new(copy: Arc<Copy>) -> Self {
        Self { copy, hung_up: CancellationToken::new() }
    }
}

impl BlockDevice for OwnCopy {
    fn size_bytes(&self) -> u64 {
        self.copy.volume.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        if !self.copy.has_opened() {
            let decided = self.hung_up.run_until_cancelled(self.copy.ownership());
            Box::pin(decided).await.flatten().ok_or(Error::NotOwner)?;
        }
        self.copy.volume.execute(request, self.hung_up.cancelled()).await
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
    }
}

impl BlockDevice for FrozenPoint {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let frozen = Arc::clone(&self.0);
        unblock(move || match request {
            Request::Read { offset, length } => {
                Ok(Reply::Data(frozen.read(offset..offset + u64::from(length))?.into()))
            }
            Request::Extents { offset, length } => {
                frozen.extents(offset..offset + length).map(Reply::Extents)
            }
            Request::Flush => Ok(Reply::Done),
            Request::Write { .. } | Request::Zero { .. } => Err(Error::ReadOnly),
        })
        .await
    }
}
