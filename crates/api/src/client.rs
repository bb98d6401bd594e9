//! One method for each call of the HTTP API.

use std::sync::Arc;

use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_ownership::{AttachMode, DiskName, HostName, MoveId};
use tidewater_transport::Security;

use crate::agent::{CasRequest, CasResponse, LocatedRecord, Orders, Receipt, Report};
use crate::failover::{Controllers, RetryPolicy};
use crate::operator::*;
use crate::wire::{ClientError, ProblemKind};

type ClientResult<T> = Result<T, ClientError>;

/// Sticks to a controller that works. Clones share connections, and that knowledge.
#[derive(Clone, Debug)]
pub struct Client(Arc<Controllers>);

/// For agents. Each makes one pass over the controllers, and leaves trying again to the caller.
impl Client {
    /// Makes later requests use new connections, so that each controller's certificate is checked
    /// again.
    pub fn reconnect(&self) {
        self.0.reconnect();
    }

    pub async fn report(&self, host: &HostName, report: &Report) -> ClientResult<Receipt> {
        let path = format!("/v1/agents/{host}/report");
        self.call(RetryPolicy::Brief, Method::POST, &path, |request| {
            request.json(report)
        })
        .await
    }

    /// Waits up to about 20 seconds for orders that differ from those with `token`.
    pub async fn orders(&self, host: &HostName, token: Option<u64>) -> ClientResult<Orders> {
        let path = format!("/v1/agents/{host}/orders");
        self.call(RetryPolicy::Poll, Method::GET, &path, |request| {
            request.query(&[("token", token)])
        })
        .await
    }

    pub async fn compare_and_swap(
        &self,
        host: &HostName,
        swap: &CasRequest,
    ) -> ClientResult<CasResponse> {
        let path = format!("/v1/agents/{host}/swap");
        self.call(RetryPolicy::Brief, Method::POST, &path, |request| {
            request.json(swap)
        })
        .await
    }

    pub async fn locate(&self, disk: &DiskName) -> ClientResult<LocatedRecord> {
        let path = format!("/v1/disks/{disk}/location");
        self.call(RetryPolicy::Brief, Method::GET, &path, |request| request)
            .await
    }
}

/// For operators. Each waits out an election, and makes its change at most once.
impl Client {
    /// `controllers` are `NAME:PORT`.
    pub fn new(controllers: Vec<String>, security: &Security) -> Self {
        Self(Arc::new(Controllers::new(&controllers, security)))
    }

    pub async fn status(&self) -> ClientResult<Status> {
        self.bare(Method::GET, "/v1/status").await
    }

    pub async fn hosts(&self, filter: &HostFilter) -> ClientResult<Vec<Host>> {
        self.list("/v1/hosts", filter).await
    }

    pub async fn cordon_host(&self, host: &HostName) -> ClientResult<Host> {
        self.bare(Method::POST, &format!("/v1/hosts/{host}/cordon"))
            .await
    }

    pub async fn uncordon_host(&self, host: &HostName) -> ClientResult<Host> {
        self.bare(Method::POST, &format!("/v1/hosts/{host}/uncordon"))
            .await
    }

    /// Forgets a host that is down, and writes off the disks that only it had.
    pub async fn remove_host(&self, host: &HostName) -> ClientResult<Host> {
        self.bare(Method::DELETE, &format!("/v1/hosts/{host}"))
            .await
    }

    /// Voids every certificate issued to the host until now.
    pub async fn revoke_host(&self, host: &HostName) -> ClientResult<()> {
        self.bare(Method::POST, &format!("/v1/hosts/{host}/revoke"))
            .await
    }

    /// Revokes certificates, and returns all that is now revoked under that role and name.
    pub async fn revoke(&self, request: &Revoke) -> ClientResult<Revocation> {
        self.send(Method::POST, "/v1/revocations", request).await
    }

    /// The revoked certificates, with one entry for each role and name.
    pub async fn revocations(&self) -> ClientResult<Vec<Revocation>> {
        self.list("/v1/revocations", &()).await
    }

    pub async fn racks(&self) -> ClientResult<Vec<Rack>> {
        self.bare(Method::GET, "/v1/racks").await
    }

    pub async fn set_rack_uplink(
        &self,
        rack: &str,
        bytes_per_second: Option<u64>,
    ) -> ClientResult<Rack> {
        let path = format!("/v1/racks/{}/uplink", segment(rack)?);
        self.send(Method::PUT, &path, &SetRate { bytes_per_second })
            .await
    }

    pub async fn disks(&self, filter: &DiskFilter) -> ClientResult<Vec<Disk>> {
        self.list("/v1/disks", filter).await
    }

    pub async fn disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.bare(Method::GET, &format!("/v1/disks/{disk}")).await
    }

    pub async fn create_disk(&self, request: &CreateDisk) -> ClientResult<Disk> {
        self.send(Method::POST, "/v1/disks", request).await
    }

    pub async fn import_disk(&self, request: &ImportDisk) -> ClientResult<Disk> {
        self.send(Method::POST, "/v1/imports", request).await
    }

    pub async fn recover_disk(&self, disk: &DiskName, request: &RecoverDisk) -> ClientResult<Disk> {
        self.send(Method::POST, &format!("/v1/disks/{disk}/recover"), request)
            .await
    }

    /// Deletes the stale copy of `disk` on `host`, or else the kept one, with any writes that only it has.
    pub async fn discard_copy(&self, disk: &DiskName, host: &HostName) -> ClientResult<()> {
        self.bare(Method::DELETE, &format!("/v1/disks/{disk}/copies/{host}"))
            .await
    }

    pub async fn resize_disk(&self, disk: &DiskName, size_bytes: u64) -> ClientResult<Disk> {
        self.send(
            Method::PUT,
            &format!("/v1/disks/{disk}/size"),
            &ResizeDisk { size_bytes },
        )
        .await
    }

    /// Like [`Client::delete_disk`], but also if the disk is in use.
    pub async fn force_delete_disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}");
        let options = DeleteOptions { force: true };
        self.call(
            RetryPolicy::WaitForLeader,
            Method::DELETE,
            &path,
            |request| request.query(&options),
        )
        .await
    }

    /// Returns the disk as it last was. Refused while it is attached or a guest is connected.
    pub async fn delete_disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.bare(Method::DELETE, &format!("/v1/disks/{disk}"))
            .await
    }

    /// Has an owner that waits for another host serve without it.
    pub async fn force_start_disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.bare(Method::POST, &format!("/v1/disks/{disk}/force-start"))
            .await
    }

    /// Copies that differ are an answer, not an error.
    pub async fn verify_disk(&self, disk: &DiskName) -> ClientResult<Verification> {
        self.bare(Method::POST, &format!("/v1/disks/{disk}/verify"))
            .await
    }

    /// Returns once the disk's owner enforces any fence that the attachment has raised.
    pub async fn attach_disk(
        &self,
        disk: &DiskName,
        host: &HostName,
        mode: AttachMode,
    ) -> ClientResult<Attachment> {
        let path = format!("/v1/disks/{disk}/attachments/{host}");
        let options = AttachOptions { mode };
        self.call(RetryPolicy::WaitForLeader, Method::PUT, &path, |request| {
            request.query(&options)
        })
        .await
    }

    pub async fn detach_disk(&self, disk: &DiskName, host: &HostName) -> ClientResult<Disk> {
        self.bare(
            Method::DELETE,
            &format!("/v1/disks/{disk}/attachments/{host}"),
        )
        .await
    }

    pub async fn add_standby(&self, disk: &DiskName, request: &AddStandby) -> ClientResult<Disk> {
        self.send(Method::POST, &format!("/v1/disks/{disk}/standby"), request)
            .await
    }

    pub async fn remove_standby(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.bare(Method::DELETE, &format!("/v1/disks/{disk}/standby"))
            .await
    }

    pub async fn promote_standby(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.bare(Method::POST, &format!("/v1/disks/{disk}/standby/promote"))
            .await
    }

    /// Oldest first.
    pub async fn moves(&self, filter: &MoveFilter) -> ClientResult<Vec<Move>> {
        self.list("/v1/moves", filter).await
    }

    pub async fn show_move(&self, id: MoveId) -> ClientResult<Move> {
        self.bare(Method::GET, &format!("/v1/moves/{id}")).await
    }

    pub async fn start_move(&self, request: &StartMove) -> ClientResult<Move> {
        self.send(Method::POST, "/v1/moves", request).await
    }

    pub async fn complete_move(&self, id: MoveId) -> ClientResult<Move> {
        self.bare(Method::POST, &format!("/v1/moves/{id}/complete"))
            .await
    }

    pub async fn abort_move(&self, id: MoveId) -> ClientResult<Move> {
        self.bare(Method::POST, &format!("/v1/moves/{id}/abort"))
            .await
    }

    pub async fn limit_move(
        &self,
        id: MoveId,
        bytes_per_second: Option<u64>,
    ) -> ClientResult<Move> {
        let path = format!("/v1/moves/{id}/limit");
        self.send(Method::PUT, &path, &SetRate { bytes_per_second })
            .await
    }

    pub async fn evacuations(&self) -> ClientResult<Vec<Evacuation>> {
        self.bare(Method::GET, "/v1/evacuations").await
    }

    pub async fn evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.bare(Method::GET, &format!("/v1/evacuations/{}", segment(id)?))
            .await
    }

    pub async fn evacuate(&self, request: &StartEvacuation) -> ClientResult<Evacuation> {
        self.send(Method::POST, "/v1/evacuations", request).await
    }

    pub async fn pause_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.bare(
            Method::POST,
            &format!("/v1/evacuations/{}/pause", segment(id)?),
        )
        .await
    }

    pub async fn resume_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.bare(
            Method::POST,
            &format!("/v1/evacuations/{}/resume", segment(id)?),
        )
        .await
    }

    /// Aborts its moves. Its hosts stay cordoned.
    pub async fn cancel_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.bare(
            Method::POST,
            &format!("/v1/evacuations/{}/cancel", segment(id)?),
        )
        .await
    }

    pub async fn alerts(&self) -> ClientResult<Vec<Alert>> {
        self.bare(Method::GET, "/v1/alerts").await
    }

    /// Waits up to about 20 seconds for events later than the cursor `after`.
    pub async fn events(&self, after: Option<&str>) -> ClientResult<Events> {
        let query = |request: RequestBuilder| request.query(&[("after", after)]);
        self.call(RetryPolicy::WaitForLeader, Method::GET, "/v1/events", query)
            .await
    }

    /// The whole registry at one revision.
    pub async fn backup_registry(&self) -> ClientResult<serde_json::Value> {
        self.bare(Method::GET, "/v1/registry/backup").await
    }

    /// Says that the registry was restored: each disk is frozen until its hosts have reported.
    pub async fn new_generation(&self) -> ClientResult<Status> {
        self.bare(Method::POST, "/v1/registry/generation").await
    }

    async fn list<T: DeserializeOwned>(
        &self,
        path: &str,
        filter: &impl Serialize,
    ) -> ClientResult<Vec<T>> {
        let (mut all, mut paging) = (Vec::new(), Paging::default());
        loop {
            let query = |request: RequestBuilder| request.query(filter).query(&paging);
            let page: Page<T> = self
                .call(RetryPolicy::WaitForLeader, Method::GET, path, query)
                .await?;
            all.extend(page.items);
            paging.after = page.next;
            if paging.after.is_none() {
                return Ok(all);
            }
        }
    }

    async fn bare<T: DeserializeOwned>(&self, method: Method, path: &str) -> ClientResult<T> {
        self.call(RetryPolicy::WaitForLeader, method, path, |request| request)
            .await
    }

    async fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> ClientResult<T> {
        self.call(RetryPolicy::WaitForLeader, method, path, |request| {
            request.json(body)
        })
        .await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        pace: RetryPolicy,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> ClientResult<T> {
        let body = self.0.call(pace, method, path, fill).await?;
        serde_json::from_slice(&body).map_err(|error| {
            ClientError::Unknown(format!(
                "cannot read the controller's answer ({error}). Check that both run one version"
            ))
        })
    }
}

/// Free text may go in a path only if it follows the rule for names.
fn segment(text: &str) -> ClientResult<HostName> {
    text.parse()
        .map_err(|error: tidewater_ownership::BadName| ClientError::Refused {
            kind: ProblemKind::Invalid,
            message: error.to_string(),
        })
}
