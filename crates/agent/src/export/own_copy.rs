//! This host's own copy as a block device for one connection. It never forwards a request.

use std::sync::Arc;

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::DiskId;
use tidewater_ownership::Requester;
use tokio_util::sync::CancellationToken;

use crate::copy::LocalCopy;

/// A device that is bound to one copy. Once that copy is stale, the device refuses every request
/// for good, even if the disk later returns to this host.
#[derive(Debug)]
pub(crate) struct OwnCopy {
    copy: Arc<LocalCopy>,
    requester: Requester,
    hung_up: CancellationToken,
}

impl OwnCopy {
    pub(super) fn disk(&self) -> DiskId {
        self.copy.volume.identity().disk
    }

    pub(crate) fn new(copy: Arc<LocalCopy>, requester: Requester) -> Self {
        Self {
            copy,
            requester,
            hung_up: CancellationToken::new(),
        }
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
        self.copy
            .execute(self.requester, request, self.hung_up.cancelled())
            .await
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
    }
}
