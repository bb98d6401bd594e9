//! Finds out, before a handoff, whether the hosts of the disk's guests can reach its destination.
//!
//! The source knows those hosts from its sessions and from the disk's attachments. The leader names those that have none just now, as after a restart
//! of the source. The source asks each to probe the destination. For a guest of its own it
//! probes too, because the move's stream is an old connection, and has brought only small packets back.
//! Only a clear "no" stops the handoff: a
//! host that does not answer the source cannot reach that either, and must not keep the disk there.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tidewater_ownership::{DiskRecord, HandoffAbort, HostName, Move};
use tidewater_transport::Identity;
use tokio::time::timeout;

use super::handshake::{PeerHello, PeerRequest, PeerResponse, TIMEOUT, dial_at, knock};
use crate::context::Context;
use crate::host::Host;

/// A probe carries this much each way. That fills several jumbo frames, which a path with too small an MTU drops.
const PADDING_BYTES: usize = 32 << 10;
/// How long a probe may take. That allows for one lost SYN.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a controller has to give a host's address.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the source waits for a guest's host, which includes two look-ups and a probe.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// In a promotion it waits only for the probe, because the standby takes the disk alone if its owner is late.
const PROMOTION_ANSWER_TIMEOUT: Duration = Duration::from_millis(2500);

fn padding() -> Vec<u8> {
    vec![0; PADDING_BYTES]
}

/// The response to a [`PeerRequest::Probe`].
pub(super) fn echo() -> PeerResponse {
    PeerResponse::Probe(padding())
}

/// Fails if a guest on this host, or on one of `guests_hosts`, could not reach the destination of `job`.
///
/// Returns false if a guest here needs a connection, and the destination takes none. It may then simply be down.
pub(crate) async fn expect_reachable(
    context: &Context,
    record: &DiskRecord,
    job: &Move,
    mut guests_hosts: BTreeSet<HostName>,
) -> Result<bool, HandoffAbort> {
    // An idle guest on NBD has no connection after its agent's restart.
    let running = record
        .attachments
        .live()
        .iter()
        .filter(|it| it.has_local_process());
    guests_hosts.extend(running.map(|it| it.host.clone()));
    guests_hosts.extend(reported_guests_hosts(context, record).await);
    guests_hosts.remove(&job.to.host);
    let has_own_guest = guests_hosts.remove(context.name())
        || context.has_guest(record.id)
        || record.attachments.on(context.name()).is_some();
    let answer_timeout = match job.may_fail_over {
        true => PROMOTION_ANSWER_TIMEOUT,
        false => ANSWER_TIMEOUT,
    };
    let has_connected = !has_own_guest || probe_for_own_guest(context, record, job).await?;
    let ask =
        async |host: HostName| match reaches(context, record, job, &host, answer_timeout).await {
            Some(false) => Err(HandoffAbort::Unreached(host)),
            _ => Ok(()),
        };
    let answers = Vec::from_iter(guests_hosts.into_iter().map(ask));
    try_join_all(answers).await.map(|_| has_connected)
}

/// Whether `host` has nothing against the destination of `job`, or `None` if it does not answer within `limit`.
async fn reaches(
    context: &Context,
    record: &DiskRecord,
    job: &Move,
    host: &HostName,
    limit: Duration,
) -> Option<bool> {
    let hello = PeerHello {
        disk: record.id,
        copy: job.to.copy,
        request: PeerRequest::Reach(job.to.host.clone()),
    };
    let answer = async {
        let address = find_address(context, host).await?;
        match dial_at(context, host, address, &hello).await {
            Ok((_, response, _)) => Some(!matches!(response, PeerResponse::Reach(false))),
            Err(error) => error.is_refusal().then_some(true),
        }
    };
    timeout(limit, answer).await.ok()?
}

/// Whether a guest might hang if this standby took the disk from an owner that is alive. Any other host that is up
/// and has a guest must answer. The owner's host need not, because it may be just what the promotion is to escape.
pub(crate) async fn may_strand_guest(context: &Context, record: &DiskRecord) -> bool {
    let Some(job) = &record.moving else {
        return false;
    };
    let mut hosts = BTreeSet::from_iter(reported_guests_hosts(context, record).await);
    hosts.remove(context.name());
    let ask = async |host: HostName| {
        let answer = reaches(context, record, job, &host, ANSWER_TIMEOUT).await;
        answer.unwrap_or(host == record.owner.host)
    };
    let answers = Vec::from_iter(hosts.into_iter().map(ask));
    join_all(answers).await.contains(&false)
}

/// The hosts that have told the leader of a guest of the disk. A leader that does not answer holds up no handoff.
async fn reported_guests_hosts(context: &Context, record: &DiskRecord) -> Vec<HostName> {
    let asked = context.client.guests_hosts(context.name(), &record.name);
    match timeout(LOOKUP_TIMEOUT, asked).await {
        Ok(Ok(hosts)) => hosts.into_keys().collect(),
        _ => Vec::new(),
    }
}

/// Returns whether the destination of `job` takes a new connection. Fails if it answers only with small packets.
async fn probe_for_own_guest(
    context: &Context,
    record: &DiskRecord,
    job: &Move,
) -> Result<bool, HandoffAbort> {
    let to = &job.to.host;
    // Packets that stay in this machine pass nothing that has a smaller MTU.
    let is_local = |it: &str| it.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    let Some(address) = context.address_of(to).filter(|it| !is_local(it)) else {
        return Ok(true);
    };
    let probe = PeerHello {
        disk: record.id,
        copy: job.to.copy,
        request: PeerRequest::Probe(padding()),
    };
    let limit = if job.may_fail_over {
        PROBE_TIMEOUT
    } else {
        TIMEOUT
    };
    let dialled = timeout(limit, dial_at(context, to, address, &probe)).await;
    let is_unanswered = match dialled {
        Ok(Ok(_)) => {
            context.health.outages.note_probe(to, true);
            return Ok(true);
        }
        Ok(Err(error)) => error.is_timeout(),
        Err(_elapsed) => true,
    };
    if !matches!(timeout(PROBE_TIMEOUT, knock(context, to)).await, Ok(Ok(()))) {
        return Ok(false);
    }
    context.health.outages.note_probe(to, !is_unanswered);
    match is_unanswered {
        true => Err(HandoffAbort::Unreached(context.name().clone())),
        false => Ok(true),
    }
}

/// Fails if `to`, which is known to be running, takes no new connection from this host.
pub(crate) async fn expect_connection(
    context: &Context,
    to: &HostName,
) -> Result<(), HandoffAbort> {
    let has_connected = matches!(timeout(PROBE_TIMEOUT, knock(context, to)).await, Ok(Ok(())));
    context.health.outages.note_probe(to, has_connected);
    (has_connected.then_some(())).ok_or_else(|| HandoffAbort::Unreached(context.name().clone()))
}

/// Answers the [`PeerRequest::Reach`] in `hello`, which `caller` has sent, by probing `to`.
pub(super) async fn answer(
    host: &Host,
    hello: &PeerHello,
    to: &HostName,
    caller: Option<&Identity>,
) -> PeerResponse {
    let context = &host.context;
    let is_used = context.has_guest(hello.disk) || host.attached.lock().contains_key(&hello.disk);
    if !is_used || caller.is_some_and(|it| context.security.is_revoked(it)) {
        return PeerResponse::Refused("no guest here uses that disk".into());
    }
    let Some(address) = find_address(context, to).await else {
        return PeerResponse::Refused(format!("the address of {to} is not known"));
    };
    let probe = PeerHello {
        request: PeerRequest::Probe(padding()),
        ..*hello
    };
    let has_reached = match timeout(PROBE_TIMEOUT, dial_at(context, to, address, &probe)).await {
        // An older agent takes no probe, but has said so.
        Ok(dialled) => dialled.err().is_none_or(|error| error.is_unsupported()),
        Err(_elapsed) => false,
    };
    context.health.outages.note_probe(to, has_reached);
    PeerResponse::Reach(has_reached)
}

/// No record names the host of a guest on a plain export, so an address that is known here may be outdated.
async fn find_address(context: &Context, host: &HostName) -> Option<String> {
    match timeout(LOOKUP_TIMEOUT, context.client.peer(context.name(), host)).await {
        Ok(Ok(Some(address))) => Some(address),
        _ => context.address_of(host),
    }
}
