//! Gathers the reports for a [warm start](crate::warm_start) while a large fleet has no leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::join_all;
use tidewater_api::agent::Report;
use tidewater_api::pulse::Heartbeat;
use tidewater_api::wire::base_url;
use tidewater_cluster::ApiError;
use tidewater_ownership::HostName;
use tidewater_transport::Identity;

use super::agents;
use super::relayed_reports::{self, Outbox, RelayedReport, Waiting};
use super::reply::{Reply, Shared};
use crate::controller::{Controller, Leader};
use crate::tasks::ingest;

/// The path of the call with which followers share them. The API's description leaves it out.
pub(super) const PATH: &str = "/v1/relayed/early/report";
/// Another follower that takes longer than this has missed the election.
const SHARE_TIMEOUT: Duration = Duration::from_secs(3);

/// The addresses of the other controllers that have a report.
pub(super) type Holders = Arc<[String]>;

/// What became of a heartbeat that has found no leader.
pub(super) enum Heard {
    /// It does not list every copy, and this receipt asks for a report that does.
    Abridged(Response),
    Early(Early),
}

/// A report that this controller has taken in early. Its host still needs a receipt from the leader.
pub(super) struct Early {
    /// A report that says only that nothing has changed since this one. A leader that has this one takes that for a
    /// repeat, and any other asks for every copy.
    reminder: Bytes,
    holders: Holders,
}

impl Early {
    /// The short form of the report, if `leader` has been given the long one.
    pub(super) fn reminder_for(&self, leader: &Leader) -> Option<Bytes> {
        let has_report = match leader {
            Leader::This => true,
            Leader::Other(address) => self.holders.contains(address),
            Leader::Unknown => false,
        };
        has_report.then(|| self.reminder.clone())
    }
}

/// Takes in the heartbeat of `host`, unless it is one that only a leader can judge.
pub(super) async fn hear(
    controller: &Controller,
    outbox: &Outbox,
    host: &str,
    certificate: Option<&Identity>,
    body: &[u8],
) -> Option<Heard> {
    let name: HostName = host.parse().ok()?;
    if certificate.is_some_and(|it| controller.security.is_revoked(it)) {
        return None;
    }
    let heartbeat = agents::check(controller, &name, body).await.ok()?;
    let seen = match &heartbeat {
        Heartbeat::Pulse(pulse) => pulse.seen,
        Heartbeat::Report(report) => report.seen,
    };
    let mut report = match heartbeat {
        Heartbeat::Report(report) if report.changed_since.is_none() => *report,
        _ => {
            let receipt = ingest::ask_for_every_copy(&*controller.state.next_view().await, &name);
            // A follower that has fallen behind must not tell a host of an earlier generation.
            let is_current = receipt.generation >= seen.generation;
            return is_current.then(|| Heard::Abridged(Json(receipt).into_response()));
        }
    };
    let copies = std::mem::take(&mut report.copies);
    let reminder = Report {
        changed_since: Some(report.number),
        activity: None,
        ..report.clone()
    };
    let reminder = serde_json::to_vec(&reminder).ok()?.into();
    (controller
        .inbox
        .submit_early(name, Report { copies, ..report }))
    .ok()?;
    let mut leader = controller.leader.subscribe();
    let holders = tokio::select! {
        holders = outbox.to_followers.send(host, certificate, body) => holders,
        _ = leader.wait_for(|it| *it != Leader::Unknown) => None,
    };
    let holders = holders.unwrap_or_default();
    Some(Heard::Early(Early { reminder, holders }))
}

/// Sends one batch to every other follower, and says which have taken it.
pub(super) async fn share(controller: &Controller, batch: Vec<Waiting<Holders>>) {
    let (reports, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let send = async |address: String| {
        let url = base_url(&address, &controller.security) + PATH;
        let request = controller.relay.client().post(url).timeout(SHARE_TIMEOUT);
        let response = request.json(&reports).send().await.ok()?;
        response.status().is_success().then_some(address)
    };
    let sent = join_all(controller.fellows.lock().clone().into_iter().map(send));
    let holders = Holders::from_iter(sent.await.into_iter().flatten());
    for reply in replies {
        reply.send(Arc::clone(&holders)).ok();
    }
}

/// The other follower's end.
pub(super) async fn receive(State(controller): Shared, body: Bytes) -> Reply<()> {
    let reports: Vec<RelayedReport> = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    for relayed in reports {
        if let Some(Heartbeat::Report(report)) = relayed_reports::check(&controller, &relayed).await
        {
            controller.inbox.submit_early(relayed.host, *report)?;
        }
        tokio::task::yield_now().await;
    }
    Ok(Json(()))
}
