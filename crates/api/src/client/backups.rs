//! The calls on backups.

use reqwest::Method;
use tidewater_ownership::DiskName;

use super::{Client, ClientResult};
use crate::operator::{
    ArchiveId, BeginBackup, BeginUpload, BegunBackup, DueBackups, EndBackup, EndedBackup,
    ListedBackup, SetSchedule, Upload,
};

impl Client {
    /// Takes one instant of a disk or a VM, and returns once its exports can be read.
    pub async fn begin_backup(&self, request: &BeginBackup) -> ClientResult<BegunBackup> {
        self.send(Method::POST, "/v1/backups", request).await
    }

    /// Closes a backup's exports.
    pub async fn end_backup(&self, request: &EndBackup) -> ClientResult<EndedBackup> {
        self.send(Method::POST, "/v1/backups/end", request).await
    }

    /// Sets or ends a schedule of backups to an archive.
    pub async fn set_schedule(
        &self,
        archive: ArchiveId,
        request: &SetSchedule,
    ) -> ClientResult<()> {
        self.send(
            Method::PUT,
            &format!("/v1/archives/{archive}/schedule"),
            request,
        )
        .await
    }

    /// An archive's schedules, and what is due for a backup to it.
    pub async fn due_backups(&self, archive: ArchiveId) -> ClientResult<DueBackups> {
        self.send_without_body(Method::GET, &format!("/v1/archives/{archive}/due"))
            .await
    }

    /// Makes a disk whose first contents the caller then writes.
    pub async fn begin_upload(&self, request: &BeginUpload) -> ClientResult<Upload> {
        self.send(Method::POST, "/v1/uploads", request).await
    }

    /// The backups of a disk that are open or that a later one can be based on, oldest first.
    pub async fn backups(&self, disk: &DiskName) -> ClientResult<Vec<ListedBackup>> {
        self.send_without_body(Method::GET, &format!("/v1/disks/{disk}/backups"))
            .await
    }
}
