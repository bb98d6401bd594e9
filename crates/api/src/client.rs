//! The client, which has one method for each call of the HTTP API.

mod attachments;
mod backups;
mod libvirt;
mod placement;
mod protection;
mod rebalancings;
mod rollouts;
mod slowness;
mod snapshots;
mod vms;

use std::collections::BTreeMap;
use std::sync::Arc;

use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_ownership::{DiskId, DiskName, HostName, MoveId};
use tidewater_transport::Security;
use tidewater_version::Addition;

use crate::agent::{AgentKey, CasRequest, CasResponse, LocatedRecord, Orders, Receipt};
use crate::failover::{Controllers, RetryPolicy};
use crate::operator::*;
use crate::wire::{AGENT_HEADER, ClientError, ProblemKind};

type ClientResult<T> = Result<T, ClientError>;

/// A client of the controllers' HTTP API, which fails over from one controller to the next.
///
/// It keeps asking the controller that last gave a final response. Clones share their connections
/// and that preference.
#[derive(Clone, Debug)]
pub struct Client(Arc<Controllers>, Option<AgentKey>, Option<fn(Addition)>);

/// Calls for agents. Each makes one pass over the controllers, and leaves retrying to the caller.
impl Client {
    /// Makes a client for a host's agent. It starts with a random one of `controllers`, so that they
    /// share the fleet's connections, and the loss of one makes only some hosts connect again.
    pub fn for_host(mut controllers: Vec<String>, security: &Security) -> Self {
        fastrand::shuffle(&mut controllers);
        Self::new(controllers, security)
    }

    /// Makes the requests for orders and for compare-and-swaps say which agent they come from.
    #[must_use]
    pub fn with_key(self, key: AgentKey) -> Self {
        Self(self.0, Some(key), self.2)
    }

    /// Has `notice` called for each answer that the previous release could not have read.
    #[must_use]
    pub fn watching_for_additions(self, notice: fn(Addition)) -> Self {
        Self(self.0, self.1, Some(notice))
    }

    fn signed(&self, request: RequestBuilder) -> RequestBuilder {
        match &self.1 {
            Some(key) => request.header(AGENT_HEADER, &key.0),
            None => request,
        }
    }

    /// Brings a client from [`Client::for_host`] back to its own controller, whenever
    /// that is healthy. That is the first, unless the leader of a large fleet has sent it to another.
    /// It never returns. Without it, each moment of overload would move hosts to the
    /// leader, which answers first, and so overload the leader further.
    pub async fn keep_spread(&self) {
        self.0.keep_returning_home().await;
    }

    /// Makes later requests use new connections, so that each controller's certificate is checked
    /// again.
    pub fn reconnect(&self) {
        self.0.reconnect();
    }

    /// Sends the leader a host's [`Report`](crate::agent::Report) or [`Heartbeat`](crate::pulse::Heartbeat).
    pub async fn report(
        &self,
        host: &HostName,
        report: &(impl serde::Serialize + Sync),
    ) -> ClientResult<Receipt> {
        let path = format!("/v1/agents/{host}/report");
        let began = std::time::Instant::now();
        let answer = self.call(RetryPolicy::Brief, Method::POST, &path, |it| {
            it.json(report)
        });
        let answer: ClientResult<Receipt> = answer.await;
        let is_fleet_large = answer.as_ref().ok().map(|it| it.wants_fewer_reports);
        self.0.note_answer(began.elapsed(), is_fleet_large);
        if answer.as_ref().is_ok_and(|it| it.wants_relaying) {
            self.0.avoid_preferred();
        }
        answer
    }

    /// Fails unless the cluster admits an agent of this version. It registers nothing.
    ///
    /// It sends a report that has nothing but its version. Every controller, however old, checks that first,
    /// and only then finds the report invalid.
    pub async fn ask_for_admission(&self, host: &HostName) -> ClientResult<()> {
        let path = format!("/v1/agents/{host}/report");
        let report = serde_json::json!({ "protocol_version": tidewater_version::Version::CURRENT });
        let answer = self.call::<Receipt>(RetryPolicy::Brief, Method::POST, &path, |request| {
            request.json(&report)
        });
        match answer.await {
            Ok(_)
            | Err(ClientError::Refused {
                kind: ProblemKind::Invalid,
                ..
            }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Waits up to about 20 seconds for orders that differ from those with `token`.
    pub async fn orders(&self, host: &HostName, token: Option<u64>) -> ClientResult<Orders> {
        let path = format!("/v1/agents/{host}/orders");
        let patient = self.0.may_be_large_fleet().then_some(true);
        let policy = patient.map_or(RetryPolicy::Poll, |_| RetryPolicy::LongPoll);
        self.call(policy, Method::GET, &path, |request| {
            let agent = self.1.as_ref().map(|key| &key.0);
            request
                .query(&[("token", token)])
                .query(&[("agent", agent)])
                .query(&[("patient", patient)])
        })
        .await
    }

    /// Asks for one change to a disk's record, on behalf of a copy on `host`.
    pub async fn compare_and_swap(
        &self,
        host: &HostName,
        cas: &CasRequest,
    ) -> ClientResult<CasResponse> {
        let path = format!("/v1/agents/{host}/swap");
        self.call(RetryPolicy::Swap, Method::POST, &path, |request| {
            self.signed(request).json(cas)
        })
        .await
    }

    /// Claims an epoch for each of up to [`CLAIMS_MAX`](crate::agent::CLAIMS_MAX) different disks.
    /// The results are in the same order. A claim for which [`Client::compare_and_swap`] would fail
    /// has none.
    pub async fn claim_each(
        &self,
        host: &HostName,
        claims: &[CasRequest],
    ) -> ClientResult<Vec<Option<CasResponse>>> {
        let path = format!("/v1/agents/{host}/claims");
        self.call(RetryPolicy::Swap, Method::POST, &path, |request| {
            self.signed(request).json(claims)
        })
        .await
    }

    /// The peer address of every host that is up, for `tidewater doctor` on `host`.
    pub async fn peers(&self, host: &HostName) -> ClientResult<BTreeMap<HostName, String>> {
        let path = format!("/v1/agents/{host}/peers");
        self.send_without_body(Method::GET, &path).await
    }

    /// Like [`Client::peers`], for one `peer`.
    pub async fn peer(&self, host: &HostName, peer: &HostName) -> ClientResult<Option<String>> {
        let path = format!("/v1/agents/{host}/peers");
        let found = self.call(RetryPolicy::Brief, Method::GET, &path, |request| {
            request.query(&[("name", peer)])
        });
        let mut found: BTreeMap<HostName, String> = found.await?;
        Ok(found.remove(peer))
    }

    /// Like [`Client::peers`], for those that have a guest of `disk`, which `host` owns or is about to.
    pub async fn guests_hosts(
        &self,
        host: &HostName,
        disk: &DiskName,
    ) -> ClientResult<BTreeMap<HostName, String>> {
        let path = format!("/v1/agents/{host}/peers");
        let fill = |request: RequestBuilder| request.query(&[("guests_of", disk)]);
        self.call(RetryPolicy::Brief, Method::GET, &path, fill)
            .await
    }

    /// Reads a disk's current record from the registry, with the addresses of the hosts in it.
    pub async fn locate(&self, disk: &DiskName) -> ClientResult<LocatedRecord> {
        let path = format!("/v1/disks/{disk}/location");
        self.call(RetryPolicy::Brief, Method::GET, &path, |request| request)
            .await
    }

    /// Like [`Client::locate`], for the disk `id`, whatever its name is now.
    pub async fn locate_id(&self, id: DiskId, name: &DiskName) -> ClientResult<LocatedRecord> {
        let path = format!("/v1/disks/{name}/location");
        let fill = |request: RequestBuilder| request.query(&[("id", id)]);
        self.call(RetryPolicy::Brief, Method::GET, &path, fill)
            .await
    }

    /// Like [`Client::locate_id`], but fails if the registry only answers reads, as a full etcd does.
    pub async fn locate_to_change(
        &self,
        id: DiskId,
        name: &DiskName,
    ) -> ClientResult<LocatedRecord> {
        let path = format!("/v1/disks/{name}/location");
        let fill =
            |request: RequestBuilder| request.query(&[("id", id)]).query(&[("to_change", true)]);
        self.call(RetryPolicy::Brief, Method::GET, &path, fill)
            .await
    }
}

/// Calls for operators. Each retries for long enough to outlast an election, and makes its change
/// at most once.
impl Client {
    /// Makes a client for `controllers`, each of which is `NAME:PORT`. It connects when first used.
    pub fn new(controllers: Vec<String>, security: &Security) -> Self {
        Self(
            Arc::new(Controllers::new(&controllers, security)),
            None,
            None,
        )
    }

    /// A summary of the cluster.
    pub async fn status(&self) -> ClientResult<Status> {
        self.send_without_body(Method::GET, "/v1/status").await
    }

    /// The hosts that match `filter`, ordered by name.
    pub async fn hosts(&self, filter: &HostFilter) -> ClientResult<Vec<Host>> {
        self.list("/v1/hosts", filter).await
    }

    /// One host, with whatever keeps it from being powered off.
    pub async fn host(&self, host: &HostName) -> ClientResult<Host> {
        self.send_without_body(Method::GET, &format!("/v1/hosts/{host}"))
            .await
    }

    /// Keeps new copies from being placed on a host.
    pub async fn cordon_host(&self, host: &HostName) -> ClientResult<Host> {
        self.send_without_body(Method::POST, &format!("/v1/hosts/{host}/cordon"))
            .await
    }

    /// Lets new copies be placed on a host again.
    pub async fn uncordon_host(&self, host: &HostName) -> ClientResult<Host> {
        self.send_without_body(Method::POST, &format!("/v1/hosts/{host}/uncordon"))
            .await
    }

    /// Gives up one of a host's drives for good.
    pub async fn retire_drive(&self, host: &HostName, request: &RetireDrive) -> ClientResult<Host> {
        let path = format!("/v1/hosts/{host}/retire-drive");
        self.send(Method::POST, &path, request).await
    }

    /// Cordons or uncordons one drive of a host.
    pub async fn cordon_drive(
        &self,
        host: &HostName,
        request: &crate::CordonDrive,
    ) -> ClientResult<Host> {
        let path = format!("/v1/hosts/{host}/cordon-drive");
        self.send(Method::POST, &path, request).await
    }

    /// Forgets a host that is down, and writes off the disks that only it had.
    pub async fn remove_host(&self, host: &HostName) -> ClientResult<Host> {
        self.send_without_body(Method::DELETE, &format!("/v1/hosts/{host}"))
            .await
    }

    /// Lets no disk wait for some hosts until they are next heard, and returns their names.
    pub async fn waive_hosts(&self, request: &Waive) -> ClientResult<Vec<HostName>> {
        self.send(Method::POST, "/v1/waivers", request).await
    }

    /// Revokes every certificate that was issued to the host until now.
    pub async fn revoke_host(&self, host: &HostName) -> ClientResult<()> {
        self.send_without_body(Method::POST, &format!("/v1/hosts/{host}/revoke"))
            .await
    }

    /// Revokes certificates, and returns all that is now revoked under that role and name.
    pub async fn revoke(&self, request: &Revoke) -> ClientResult<Revocation> {
        self.send(Method::POST, "/v1/revocations", request).await
    }

    /// Has the cluster accept one new certificate of a name that is barred.
    pub async fn admit(&self, request: &crate::Admit) -> ClientResult<Revocation> {
        self.send(Method::POST, "/v1/revocations/admissions", request)
            .await
    }

    /// The revoked certificates, with one entry for each role and name.
    pub async fn revocations(&self) -> ClientResult<Vec<Revocation>> {
        self.list("/v1/revocations", &()).await
    }

    /// The racks that have hosts or an uplink cap.
    pub async fn racks(&self) -> ClientResult<Vec<Rack>> {
        self.send_without_body(Method::GET, "/v1/racks").await
    }

    /// Caps what a rack's hosts together may send to other racks. `None` lifts the cap.
    pub async fn set_rack_uplink(
        &self,
        rack: &str,
        bytes_per_second: Option<u64>,
    ) -> ClientResult<Rack> {
        let path = format!("/v1/racks/{}/uplink", segment(rack)?);
        self.send(Method::PUT, &path, &SetRate { bytes_per_second })
            .await
    }

    /// The disks that match `filter`, ordered by name.
    pub async fn disks(&self, filter: &DiskFilter) -> ClientResult<Vec<Disk>> {
        self.list("/v1/disks", filter).await
    }

    /// The disk with this name.
    pub async fn disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.send_without_body(Method::GET, &format!("/v1/disks/{disk}"))
            .await
    }

    /// Makes a thin disk of zeroes or a copy of a template, and waits until its owner has claimed it.
    pub async fn create_disk(&self, request: &CreateDisk) -> ClientResult<Disk> {
        self.send(Method::POST, "/v1/disks", request).await
    }

    /// Makes a disk of an image on a host, and waits until its owner has claimed it.
    pub async fn import_disk(&self, request: &ImportDisk) -> ClientResult<Disk> {
        self.send(Method::POST, "/v1/imports", request).await
    }

    /// Makes a new disk from the standby or from an old copy of `disk`.
    pub async fn recover_disk(&self, disk: &DiskName, request: &RecoverDisk) -> ClientResult<Disk> {
        self.send(Method::POST, &format!("/v1/disks/{disk}/recover"), request)
            .await
    }

    /// Deletes the stale copy of `disk` on `host`, or else the kept one, with any writes that only it has.
    pub async fn discard_copy(&self, disk: &DiskName, host: &HostName) -> ClientResult<()> {
        self.discard_copy_with(disk, host, DiscardOptions::default())
            .await
    }

    /// Like [`Client::discard_copy`], with `options`.
    pub async fn discard_copy_with(
        &self,
        disk: &DiskName,
        host: &HostName,
        options: DiscardOptions,
    ) -> ClientResult<()> {
        let path = format!("/v1/disks/{disk}/copies/{host}");
        self.call(
            RetryPolicy::WaitForLeader,
            Method::DELETE,
            &path,
            |request| request.query(&options),
        )
        .await
    }

    /// Grows a disk. A disk cannot shrink.
    pub async fn resize_disk(&self, disk: &DiskName, size_bytes: u64) -> ClientResult<Disk> {
        self.send(
            Method::PUT,
            &format!("/v1/disks/{disk}/size"),
            &ResizeDisk { size_bytes },
        )
        .await
    }

    /// Makes a disk thin, thick or sparse.
    pub async fn provision_disk(
        &self,
        disk: &DiskName,
        request: &crate::ProvisionDisk,
    ) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}/provisioning");
        self.send(Method::PUT, &path, request).await
    }

    /// Changes the limits on a disk's I/O.
    pub async fn limit_disk(&self, disk: &DiskName, request: &LimitDisk) -> ClientResult<Disk> {
        self.send(Method::POST, &format!("/v1/disks/{disk}/limits"), request)
            .await
    }

    /// The counters of the requests that a disk's owner has served.
    pub async fn disk_stats(&self, disk: &DiskName) -> ClientResult<DiskStats> {
        self.send_without_body(Method::GET, &format!("/v1/disks/{disk}/stats"))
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

    /// Deletes a disk, and returns it as it last was. The request is refused while the disk is
    /// attached or a guest is connected to it.
    pub async fn delete_disk(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.send_without_body(Method::DELETE, &format!("/v1/disks/{disk}"))
            .await
    }

    /// Ends a disk's wait, with the owner's copy or with the one that `request` names.
    pub async fn force_start_disk(
        &self,
        disk: &DiskName,
        request: &ForceStart,
    ) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}/force-start");
        self.send(Method::POST, &path, request).await
    }

    /// Gives a disk that is listed as `NAME.ID` its name back.
    pub async fn restore_disk_name(&self, disk: &DiskName) -> ClientResult<Disk> {
        let path = format!("/v1/disks/{disk}/restore-name");
        self.send_without_body(Method::POST, &path).await
    }

    /// Compares the disk's replicas with its owner. Copies that differ are a result, not an error.
    pub async fn verify_disk(
        &self,
        disk: &DiskName,
        options: VerifyOptions,
    ) -> ClientResult<Verification> {
        let path = format!("/v1/disks/{disk}/verify");
        self.call(RetryPolicy::WaitForLeader, Method::POST, &path, |request| {
            request.query(&options)
        })
        .await
    }

    /// Gives a disk a standby, and returns without waiting for it to be seeded.
    pub async fn add_standby(&self, disk: &DiskName, request: &AddStandby) -> ClientResult<Disk> {
        self.send(Method::POST, &format!("/v1/disks/{disk}/standby"), request)
            .await
    }

    /// Deletes a disk's standby.
    pub async fn remove_standby(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.send_without_body(Method::DELETE, &format!("/v1/disks/{disk}/standby"))
            .await
    }

    /// Makes the standby the owner. The request is refused if a flushed write could be lost.
    pub async fn promote_standby(&self, disk: &DiskName) -> ClientResult<Disk> {
        self.send_without_body(Method::POST, &format!("/v1/disks/{disk}/standby/promote"))
            .await
    }

    /// Orders the failover of a host, and returns without waiting for it to end.
    pub async fn start_failover(&self, host: &HostName) -> ClientResult<Failover> {
        self.send_without_body(Method::POST, &format!("/v1/failovers/{host}"))
            .await
    }

    /// Like [`Client::start_failover`], but standbys that lack writes take over too.
    pub async fn accept_loss(
        &self,
        host: &HostName,
        request: &AcceptLoss,
    ) -> ClientResult<Failover> {
        let path = format!("/v1/failovers/{host}/accept-loss");
        self.send(Method::POST, &path, request).await
    }

    /// What the failover of a host would do now.
    pub async fn plan_failover(
        &self,
        host: &HostName,
        query: &FailoverQuery,
    ) -> ClientResult<Failover> {
        let path = format!("/v1/failovers/{host}/plan");
        (self.call(RetryPolicy::WaitForLeader, Method::GET, &path, |it| {
            it.query(query)
        }))
        .await
    }

    /// Orders the failover of all the hosts of a rack, with the loss that is accepted if any is.
    pub async fn start_rack_failover(
        &self,
        rack: &str,
        loss: Option<AcceptLoss>,
    ) -> ClientResult<Vec<Failover>> {
        let path = format!("/v1/racks/{}/failover", segment(rack)?);
        match loss {
            Some(loss) => (self.send(Method::POST, &format!("{path}/accept-loss"), &loss)).await,
            None => self.send_without_body(Method::POST, &path).await,
        }
    }

    /// What the failover of a rack would do now.
    pub async fn plan_rack_failover(
        &self,
        rack: &str,
        query: &FailoverQuery,
    ) -> ClientResult<Vec<Failover>> {
        let path = format!("/v1/racks/{}/failover/plan", segment(rack)?);
        (self.call(RetryPolicy::WaitForLeader, Method::GET, &path, |it| {
            it.query(query)
        }))
        .await
    }

    /// The latest failover of a host.
    pub async fn failover(&self, host: &HostName) -> ClientResult<Failover> {
        self.send_without_body(Method::GET, &format!("/v1/failovers/{host}"))
            .await
    }

    /// The moves that match `filter`, oldest first.
    pub async fn moves(&self, filter: &MoveFilter) -> ClientResult<Vec<Move>> {
        self.list("/v1/moves", filter).await
    }

    /// One move, with its map of what is left to send.
    pub async fn show_move(&self, id: MoveId) -> ClientResult<Move> {
        self.send_without_body(Method::GET, &format!("/v1/moves/{id}"))
            .await
    }

    /// Starts to move a disk, and returns without waiting for the move to end.
    pub async fn start_move(&self, request: &StartMove) -> ClientResult<Move> {
        self.send(Method::POST, "/v1/moves", request).await
    }

    /// Lets a held move hand over.
    pub async fn complete_move(&self, id: MoveId) -> ClientResult<Move> {
        self.send_without_body(Method::POST, &format!("/v1/moves/{id}/complete"))
            .await
    }

    /// Ends a move, and leaves the disk with its source.
    pub async fn abort_move(&self, id: MoveId) -> ClientResult<Move> {
        self.send_without_body(Method::POST, &format!("/v1/moves/{id}/abort"))
            .await
    }

    /// Changes a move's rate limit. `None` lifts the limit.
    pub async fn limit_move(
        &self,
        id: MoveId,
        bytes_per_second: Option<u64>,
    ) -> ClientResult<Move> {
        let path = format!("/v1/moves/{id}/limit");
        self.send(Method::PUT, &path, &SetRate { bytes_per_second })
            .await
    }

    /// All evacuations, oldest first, without their moves.
    pub async fn evacuations(&self) -> ClientResult<Vec<Evacuation>> {
        self.send_without_body(Method::GET, "/v1/evacuations").await
    }

    /// One evacuation, with its moves.
    pub async fn evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.send_without_body(Method::GET, &format!("/v1/evacuations/{}", segment(id)?))
            .await
    }

    /// Cordons hosts, and starts to move every disk and standby off them.
    pub async fn evacuate(&self, request: &StartEvacuation) -> ClientResult<Evacuation> {
        self.send(Method::POST, "/v1/evacuations", request).await
    }

    /// The same, but a large evacuation is answered once it is stored, and may not have all its moves yet.
    pub async fn evacuate_promptly(&self, request: &StartEvacuation) -> ClientResult<Evacuation> {
        let (name, value) = crate::wire::RESPOND_ASYNC;
        let fill = |it: RequestBuilder| it.header(name, value).json(request);
        (self.call(
            RetryPolicy::WaitForLeader,
            Method::POST,
            "/v1/evacuations",
            fill,
        ))
        .await
    }

    /// Lets a prepared evacuation cordon its hosts, send what is left and hand its disks over.
    pub async fn start_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.steer_evacuation(id, "start").await
    }

    /// Uncordons an evacuation's hosts, and orders a new evacuation that brings back what left them.
    pub async fn return_evacuation(
        &self,
        id: &str,
        request: &ReturnEvacuation,
    ) -> ClientResult<Evacuation> {
        let path = format!("/v1/evacuations/{}/return", segment(id)?);
        self.send(Method::POST, &path, request).await
    }

    /// Stops an evacuation from admitting moves. Moves that were admitted carry on.
    pub async fn pause_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.steer_evacuation(id, "pause").await
    }

    /// Lets a paused evacuation admit moves again.
    pub async fn resume_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.steer_evacuation(id, "resume").await
    }

    /// Ends an evacuation and aborts its moves. Its hosts stay cordoned.
    pub async fn cancel_evacuation(&self, id: &str) -> ClientResult<Evacuation> {
        self.steer_evacuation(id, "cancel").await
    }

    async fn steer_evacuation(&self, id: &str, verb: &str) -> ClientResult<Evacuation> {
        let path = format!("/v1/evacuations/{}/{verb}", segment(id)?);
        self.send_without_body(Method::POST, &path).await
    }

    /// The alerts that are firing now.
    pub async fn alerts(&self) -> ClientResult<Vec<Alert>> {
        self.send_without_body(Method::GET, "/v1/alerts").await
    }

    /// The same, with an alert for each host and standby for which a `hosts_silent` stands.
    pub async fn all_alerts(&self) -> ClientResult<Vec<Alert>> {
        (self.send_without_body(Method::GET, "/v1/alerts?all=true")).await
    }

    /// Waits up to about 20 seconds for events later than the cursor `after`.
    pub async fn events(&self, after: Option<&str>) -> ClientResult<Events> {
        let query = |request: RequestBuilder| request.query(&[("after", after)]);
        self.call(RetryPolicy::WaitForLeader, Method::GET, "/v1/events", query)
            .await
    }

    /// The events of a period that have outlived their leaders or will, oldest first.
    pub async fn past_events(&self, period: &EventPeriod) -> ClientResult<Vec<Event>> {
        self.list("/v1/events/past", period).await
    }

    /// The cluster's version, and that of each controller and host.
    pub async fn upgrade(&self) -> ClientResult<Upgrade> {
        self.send_without_body(Method::GET, "/v1/upgrade").await
    }

    /// Raises the cluster's version to the one that all daemons run.
    pub async fn finish_upgrade(&self, request: &FinishUpgrade) -> ClientResult<Upgrade> {
        self.send(Method::POST, "/v1/upgrade/finish", request).await
    }

    /// The whole registry at one revision.
    pub async fn backup_registry(&self) -> ClientResult<serde_json::Value> {
        self.send_without_body(Method::GET, "/v1/registry/backup")
            .await
    }

    /// Reads every page of a list.
    async fn list<T: DeserializeOwned + serde::Serialize>(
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

    async fn send_without_body<T: DeserializeOwned + serde::Serialize>(
        &self,
        method: Method,
        path: &str,
    ) -> ClientResult<T> {
        self.call(RetryPolicy::WaitForLeader, method, path, |request| request)
            .await
    }

    async fn send<T: DeserializeOwned + serde::Serialize>(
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

    async fn call<T: DeserializeOwned + serde::Serialize>(
        &self,
        policy: RetryPolicy,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> ClientResult<T> {
        let body = self.0.call(policy, method, path, fill).await?;
        let answer = serde_json::from_slice(&body).map_err(|error| {
            ClientError::Unknown(format!(
                "cannot read the controller's answer ({error}). Use the command line of the controller's version"
            ))
        })?;
        if let Some(notice) = self.2 {
            Addition::find_variant(&answer).map(notice);
        }
        Ok(answer)
    }
}

/// Checks text that is to be one segment of a URL's path. The rule for names leaves nothing that
/// would need escaping.
fn segment(text: &str) -> ClientResult<HostName> {
    text.parse()
        .map_err(|error: tidewater_ownership::BadName| ClientError::Refused {
            kind: ProblemKind::Invalid,
            message: error.to_string(),
        })
}
