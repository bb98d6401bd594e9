//! An open backup, as a read-only block device.

use std::ops::Range;
use std::sync::{Arc, Weak};

use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};

use super::frozen_view::FrozenDevice;
use crate::copy::{LocalCopy, OpenBackup};

/// A device that shows a backup's instant, and the blocks that have changed since an earlier backup. Once
/// the backup has been given up or ended, every request gets an error that says so.
#[derive(Debug)]
pub(super) struct BackupDevice(pub Arc<OpenBackup>, pub Weak<LocalCopy>);

impl BackupDevice {
    fn check(&self) -> Result<(), Error> {
        self.0.frozen_view.failure().map_or(Ok(()), |why| {
            Err(Error::Io(format!("the backup has been given up: {why}")))
        })
    }
}

impl BlockDevice for BackupDevice {
    fn size_bytes(&self) -> u64 {
        self.0.frozen_view.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let frozen_view = &self.0.frozen_view;
        let reply = match self.1.upgrade() {
            Some(copy) => copy.execute_on(frozen_view, request).await,
            None => FrozenDevice(Arc::clone(frozen_view)).execute(request).await,
        };
        // A reader of a standby is disconnected in silence. A backup program should log the reason.
        self.check().and(reply)
    }

    fn changes(&self, bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        self.check()?;
        let (_, changes) = (self.0.changes.as_ref())
            .ok_or_else(|| Error::Io("the backup was begun without --since".into()))?;
        Ok(changes.extents(bytes))
    }
}
