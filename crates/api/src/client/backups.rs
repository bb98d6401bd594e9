//! The calls on backups.

use reqwest::Method;
use tidewater_ownership::DiskName;

use super::{Client, ClientResult};
use crate::operator::{BeginBackup, BegunBackup, EndBackup, EndedBackup, ListedBackup};

impl Client {
    /// Takes one instant of a disk or a VM, and returns once its exports can be read.
    pub async fn begin_backup(&self, request: &BeginBackup) -> ClientResult<BegunBackup> {
        self.send(Method::POST, "/v1/backups", request).await
    }

    /// Closes a backup's exports.
    pub async fn end_backup(&self, request: &EndBackup) -> ClientResult<EndedBackup> {
        self.send(Method::POST, "/v1/backups/end", request).await
    }

    /// The backups of a disk that are open or that a later one can be based on, oldest first.
    pub async fn backups(&self, disk: &DiskName) -> ClientResult<Vec<ListedBackup>> {
        self.send_without_body(Method::GET, &format!("/v1/disks/{disk}/backups"))
            .await
    }
}
