//! A snapshot, as a read-only block device.

use std::sync::{Arc, Weak};

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_nbd::{Peer, Refusal};
use tidewater_ownership::{DiskName, Role, SnapshotId};
use tidewater_volume::FrozenView;

use super::nbd::Exports;
use crate::copy::{LocalCopy, SnapshotError};

/// Once the snapshot has been deleted or given up, or its copy has been closed, every request gets an error that says so.
#[derive(Debug)]
pub(super) struct SnapshotDevice {
    view: Arc<FrozenView>,
    copy: Weak<LocalCopy>,
}

impl Exports {
    /// Opens the snapshot `id` on one of this host's copies of the disk, and returns it with its group of threads.
    ///
    /// The record of the disk that has this name now must list it, so a namesake's certificate opens no earlier disk's.
    pub(super) async fn open_snapshot(
        &self,
        name: &DiskName,
        id: SnapshotId,
        peer: &Peer,
    ) -> Result<(SnapshotDevice, u64), Refusal> {
        let host = self.0.context.name();
        let absent = || {
            Refusal::NotFound(format!(
                "{host} does not have this snapshot of {name}. `tidewater snapshot list {name}` shows where each is"
            ))
        };
        self.0.await_record(name).await;
        let (disk, record) = self.find(name).ok_or_else(absent)?;
        self.admit(peer, &record)?;
        // The record that confirms a snapshot may still be on its way here when an operator is given this name.
        record.wants_snapshot(id).then_some(()).ok_or_else(absent)?;
        for (copy, _) in
            (disk.roles(&record).into_iter()).filter(|(_, role)| *role != Role::Discarded)
        {
            let Some(copy) = disk.await_copy(copy).await else {
                continue;
            };
            match copy.open_snapshot(id).await {
                Ok(view) => {
                    let (group, copy) = (copy.thread_group, Arc::downgrade(&copy));
                    return Ok((SnapshotDevice { view, copy }, group));
                }
                Err(SnapshotError::NotHeld) => {}
                Err(why) => {
                    return Err(Refusal::Unavailable(format!(
                        "cannot read this snapshot of {name}: {why}"
                    )));
                }
            }
        }
        Err(absent())
    }
}

impl BlockDevice for SnapshotDevice {
    fn size_bytes(&self) -> u64 {
        self.view.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let gone = |why: &str| Error::Io(format!("the snapshot can no longer be read here: {why}"));
        let copy = self
            .copy
            .upgrade()
            .ok_or_else(|| gone("its copy has been closed"))?;
        let reply = copy.execute_on(&self.view, request).await;
        self.view.failure().map_or(reply, |why| Err(gone(why)))
    }
}
