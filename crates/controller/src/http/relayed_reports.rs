//! Passes the hosts' reports from a follower to the leader, many in one request.
//!
//! A request costs the leader far more than the report in it does, and 10,000 hosts send 20,000 reports
//! a second. A follower therefore sends all the reports that are waiting together. A report waits only if
//! a batch has just left, so a small fleet's reports are hardly delayed.
//!
//! Only the usual case is handled here. A report that gets no receipt, for whatever reason, is then
//! forwarded by itself like any other request, which registers its host or explains its refusal.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_api::agent::Receipt;
use tidewater_api::pulse::Heartbeat;
use tidewater_api::wire::base_url;
use tidewater_cluster::ApiError;
use tidewater_ownership::HostName;
use tidewater_transport::{Identity, Role};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::sleep;

use super::gate::{certificate_text, parse_certificate};
use super::reply::{Reply, Shared};
use super::{agents, early_reports};
use crate::controller::{Controller, Leader};
use crate::inbox::IngestResult;

/// The path of the call. It is for controllers alone, so the API's description leaves it out.
pub(super) const PATH: &str = "/v1/relayed/report";
/// The most reports in one batch, and the largest that may join one. Together they keep a batch within
/// the limit on a report's size.
const BATCH_REPORTS_MAX: usize = 120;
const REPORT_BYTES_MAX: usize = 64 << 10;
/// How many batches may be on their way at once. With two, a follower fell behind whenever the leader
/// answered slowly, and its hosts left it for the leader (`journal/scale.md`).
const BATCHES_AT_ONCE: usize = 32;
/// The pause after a batch that had room for more, so that a large fleet's batches fill up. It is a
/// judgement.
const GATHER_TIME: Duration = Duration::from_millis(5);

/// One host's report, which the follower has authorized.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RelayedReport {
    pub host: HostName,
    /// The host's certificate, so that the leader can tell if it is revoked.
    certificate: Option<String>,
    report: Box<RawValue>,
}

/// A report, and the channel on which its request waits for a `T`.
pub(super) type Waiting<T> = (RelayedReport, oneshot::Sender<T>);

/// The reports that wait for a follower's next batches.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    to_leader: Queue<Box<RawValue>>,
    pub to_followers: Queue<early_reports::Holders>,
}

/// Each report here has a connection that waits for it, which bounds their number.
#[derive(Debug)]
pub(super) struct Queue<T> {
    sender: mpsc::UnboundedSender<Waiting<T>>,
    receiver: Mutex<mpsc::UnboundedReceiver<Waiting<T>>>,
}

impl Outbox {
    /// Sends the report of `host` in the next batch, and returns the leader's receipt if it gave one.
    pub(super) async fn relay(
        &self,
        host: &str,
        certificate: Option<&Identity>,
        body: &[u8],
    ) -> Option<Response> {
        let receipt = self.to_leader.send(host, certificate, body).await?;
        Some(Json(receipt).into_response())
    }

    /// Sends batches for as long as the controller runs.
    pub(super) async fn keep_sending(&self, controller: &Controller) {
        tokio::join!(
            (self.to_leader).keep_sending(|batch| deliver(controller, batch)),
            (self.to_followers).keep_sending(|batch| early_reports::share(controller, batch)),
        );
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let receiver = Mutex::new(receiver);
        Self { sender, receiver }
    }
}

impl<T> Queue<T> {
    /// Sends the report of `host` in the next batch, and returns the answer if there is one.
    pub(super) async fn send(
        &self,
        host: &str,
        certificate: Option<&Identity>,
        body: &[u8],
    ) -> Option<T> {
        let body = Some(body).filter(|body| body.len() <= REPORT_BYTES_MAX)?;
        let report = RelayedReport {
            host: host.parse().ok()?,
            certificate: certificate.map(certificate_text),
            report: serde_json::from_slice(body).ok()?,
        };
        let (reply, answer) = oneshot::channel();
        self.sender.send((report, reply)).ok()?;
        answer.await.ok()
    }

    async fn keep_sending<Sent: Future<Output = ()>>(
        &self,
        send: impl Fn(Vec<Waiting<T>>) -> Sent,
    ) {
        let mut receiver = self.receiver.lock().await;
        let batches = stream::unfold((&mut *receiver, false), |(receiver, had_room)| async move {
            if had_room {
                sleep(GATHER_TIME).await;
            }
            let mut batch = Vec::new();
            let count = receiver.recv_many(&mut batch, BATCH_REPORTS_MAX).await;
            Some((batch, (receiver, count < BATCH_REPORTS_MAX)))
        });
        batches.for_each_concurrent(BATCHES_AT_ONCE, send).await;
    }
}

/// Sends one batch, and passes each receipt to the request that waits for it.
async fn deliver(controller: &Controller, mut batch: Vec<Waiting<Box<RawValue>>>) {
    batch.retain(|(_, reply)| !reply.is_closed());
    let (reports, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let receipts = send(controller, &reports).await.unwrap_or_default();
    for (reply, receipt) in replies.into_iter().zip(receipts) {
        // A host that has given up no longer wants its receipt.
        receipt.map(|receipt| reply.send(receipt));
    }
}

/// Sends one batch to the leader, and returns its receipts. It gives up if the leader changes.
async fn send(
    controller: &Controller,
    reports: &[RelayedReport],
) -> Option<Vec<Option<Box<RawValue>>>> {
    let mut leader = controller.leader.subscribe();
    let Leader::Other(address) = leader.borrow_and_update().clone() else {
        return None;
    };
    let url = base_url(&address, &controller.security) + PATH;
    let request = controller.relay.client().post(url).json(reports);
    tokio::select! {
        receipts = async { request.send().await?.json().await } => receipts.ok(),
        _ = leader.changed() => None,
    }
}

/// The leader's end. It returns a receipt for each report that it has dealt with.
pub(super) async fn receive(State(controller): Shared, body: Bytes) -> Reply<Vec<Option<Receipt>>> {
    let reports: Vec<RelayedReport> = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    let receipts = (reports.iter()).map(|report| receive_one(&controller, report));
    Ok(Json(join_all(receipts).await))
}

/// Decodes a relayed heartbeat, unless it must not be applied.
pub(super) async fn check(controller: &Controller, relayed: &RelayedReport) -> Option<Heartbeat> {
    let host = &relayed.host;
    if controller.security.is_tls() {
        let text = relayed.certificate.as_ref()?;
        let certificate = parse_certificate(text, Role::Host, host.as_str())?;
        if controller.security.is_revoked(&certificate) {
            return None;
        }
    }
    let body = relayed.report.get().as_bytes();
    agents::check(controller, host, body).await.ok()
}

async fn receive_one(controller: &Controller, relayed: &RelayedReport) -> Option<Receipt> {
    let report = check(controller, relayed).await?;
    match controller.inbox.submit(&relayed.host, report).await.ok()? {
        IngestResult::Answered(receipt) => Some(receipt),
        IngestResult::Returned(_) => None,
    }
}
