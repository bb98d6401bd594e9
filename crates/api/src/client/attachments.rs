//! The calls that attach disks, hand them over and detach them.

use reqwest::Method;
use tidewater_ownership::{AttachMode, DiskName, HostName};

use super::{Client, ClientResult};
use crate::failover::RetryPolicy;
use crate::operator::{AttachOptions, Attachment, DetachOptions, Disk, Handover};

impl Client {
    /// Lets a guest on `host` use the disk. Returns once the disk's owner enforces any fence that
    /// the attachment has raised.
    pub async fn attach_disk(
        &self,
        disk: &DiskName,
        host: &HostName,
        mode: AttachMode,
    ) -> ClientResult<Attachment> {
        let options = AttachOptions {
            mode,
            ..AttachOptions::default()
        };
        self.attach_with(disk, host, options).await
    }

    /// Attaches the disk in any of the ways that the API offers.
    pub async fn attach_with(
        &self,
        disk: &DiskName,
        host: &HostName,
        options: AttachOptions,
    ) -> ClientResult<Attachment> {
        let path = format!("/v1/disks/{disk}/attachments/{host}");
        self.call(RetryPolicy::WaitForLeader, Method::PUT, &path, |request| {
            request.query(&options)
        })
        .await
    }

    /// Makes successors the holders of their disks. Returns once the disks' owners enforce that.
    pub async fn hand_over(&self, request: &Handover) -> ClientResult<Vec<Disk>> {
        self.send(Method::POST, "/v1/handovers", request).await
    }

    /// Ends the attachment to `host`. The request is refused while a guest there uses the disk.
    pub async fn detach_disk(&self, disk: &DiskName, host: &HostName) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}/attachments/{host}");
        self.send_without_body(Method::DELETE, &path).await
    }

    /// Like [`Client::detach_disk`], but this fences a guest that still runs.
    pub async fn force_detach_disk(&self, disk: &DiskName, host: &HostName) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}/attachments/{host}");
        self.call(
            RetryPolicy::WaitForLeader,
            Method::DELETE,
            &path,
            |request| request.query(&DetachOptions { force: true }),
        )
        .await
    }
}
