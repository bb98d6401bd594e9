//! The calls on snapshots.

use reqwest::Method;

use super::{Client, ClientResult, segment};
use crate::operator::{AbandonRevert, BackupSubject, NamedSnapshot, Snapshot};

impl Client {
    /// Takes a snapshot of a disk or a VM, and returns once it is durable.
    pub async fn create_snapshot(&self, request: &NamedSnapshot) -> ClientResult<Snapshot> {
        self.send(Method::POST, "/v1/snapshots", request).await
    }

    /// Deletes a snapshot of a disk, or of each disk of a VM.
    pub async fn delete_snapshot(&self, request: &NamedSnapshot) -> ClientResult<()> {
        self.send(Method::POST, "/v1/snapshots/delete", request)
            .await
    }

    /// Takes a disk, or all the disks of a VM, back to a snapshot, and returns once that is done.
    pub async fn revert_to_snapshot(&self, request: &NamedSnapshot) -> ClientResult<()> {
        (self.send(Method::POST, "/v1/snapshots/revert", request)).await
    }

    /// Ends the unfinished reverts of a disk or a VM, and leaves the disks as they are.
    pub async fn abandon_revert(&self, request: &AbandonRevert) -> ClientResult<()> {
        (self.send(Method::POST, "/v1/snapshots/revert/abandon", request)).await
    }

    /// The snapshots of a disk or a VM, oldest first.
    pub async fn snapshots(&self, of: &BackupSubject) -> ClientResult<Vec<Snapshot>> {
        let path = match of {
            BackupSubject::Disk(disk) => format!("/v1/disks/{disk}/snapshots"),
            BackupSubject::Vm(vm) => format!("/v1/vms/{}/snapshots", segment(vm)?),
        };
        self.send_without_body(Method::GET, &path).await
    }
}
