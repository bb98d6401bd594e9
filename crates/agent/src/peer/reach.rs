//! Finds out, before a handoff, whether the hosts of the disk's guests can reach its destination.
//!
//! Invariant: a guest that reaches its disk before a handoff can open a new connection to it afterwards. A connection that
//! is already open shows nothing about that, because it outlasts a certificate, a name in DNS and a firewall's rule.
//!
//! Say that ash hands a disk to birch, and has a guest of it, as cedar has. Ash knows cedar from its sessions, the
//! disk's attachments or the leader, and asks it to probe birch. Once the move's stream has shown that birch is alive, ash
//! probes it too. If cedar does not answer and has no session, it cannot reach ash either, and does not keep the disk there.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tidewater_ownership::{DiskRecord, HandoffAbort, HostName, Move};
use tidewater_transport::Identity;
use tokio::time::timeout;

use super::handshake::{PeerHello, PeerRequest, PeerResponse, TIMEOUT, dial_at};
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

/// What the host of a guest has said of a move's destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    /// It has nothing against it.
    Yes,
    No,
    /// The connection to that host has failed, as with a certificate that has expired.
    Unasked,
    /// No agent has answered in time.
    Silent,
}

/// The probe that a handoff's source owes to a guest of its own.
#[derive(Debug)]
pub(crate) struct OwnProbe {
    to: HostName,
    hello: PeerHello,
    limit: Duration,
}

impl OwnProbe {
    /// Fails if the destination, which must be known to be running, takes no new connection from this host.
    pub(crate) async fn run(self, context: &Context) -> Result<(), HandoffAbort> {
        let has_reached = match context.address_of(&self.to) {
            Some(address) => probe(context, &self.to, address, &self.hello, self.limit).await,
            None => false,
        };
        (has_reached.then_some(())).ok_or_else(|| HandoffAbort::Unreached(context.name().clone()))
    }
}

/// Fails if a guest on another host could not reach the destination of `job`. The `forwarders` have sessions here.
pub(crate) async fn expect_reachable(
    context: &Context,
    record: &DiskRecord,
    job: &Move,
    forwarders: BTreeSet<HostName>,
) -> Result<Option<OwnProbe>, HandoffAbort> {
    let reported = reported_guests_hosts(context, record).await;
    let mut guests_hosts = BTreeSet::from_iter(forwarders.iter().chain(&reported).cloned());
    // An idle guest on NBD has no connection after its agent's restart.
    let running = record
        .attachments
        .live()
        .iter()
        .filter(|it| it.has_local_process());
    guests_hosts.extend(running.map(|it| it.host.clone()));
    guests_hosts.remove(&job.to.host);
    let has_own_guest = guests_hosts.remove(context.name())
        || context.has_guest(record.id)
        || record.attachments.on(context.name()).is_some();
    let (answer_timeout, limit) = match job.may_fail_over {
        true => (PROMOTION_ANSWER_TIMEOUT, PROBE_TIMEOUT),
        false => (ANSWER_TIMEOUT, TIMEOUT),
    };
    let ask = async |host: HostName| {
        let would_strand = match reaches(context, record, job, &host, answer_timeout).await {
            Answer::Yes => false,
            Answer::No => true,
            Answer::Unasked => forwarders.contains(&host),
            // A session outlasts a host that has hung or been cut off, which may be just why a standby is promoted.
            Answer::Silent => {
                forwarders.contains(&host) && reported.contains(&host) && !job.may_fail_over
            }
        };
        match would_strand {
            true => Err(HandoffAbort::Unreached(host)),
            false => Ok(()),
        }
    };
    try_join_all(Vec::from_iter(guests_hosts.into_iter().map(ask))).await?;
    Ok(has_own_guest.then(|| OwnProbe {
        to: job.to.host.clone(),
        hello: PeerHello {
            disk: record.id,
            copy: job.to.copy,
            request: PeerRequest::Probe(padding()),
        },
        limit,
    }))
}

/// Asks `host` about the destination of `job`, and waits for at most `limit`.
async fn reaches(
    context: &Context,
    record: &DiskRecord,
    job: &Move,
    host: &HostName,
    limit: Duration,
) -> Answer {
    let hello = PeerHello {
        disk: record.id,
        copy: job.to.copy,
        request: PeerRequest::Reach(job.to.host.clone()),
    };
    let answer = async {
        let Some(address) = find_address(context, host).await else {
            return Answer::Silent;
        };
        match dial_at(context, host, address, &hello).await {
            Ok((_, PeerResponse::Reach(false), _)) => Answer::No,
            Ok(_) => Answer::Yes,
            Err(error) if error.is_refusal() => Answer::Yes,
            Err(error) if error.is_unanswered() => Answer::Silent,
            Err(_) => Answer::Unasked,
        }
    };
    timeout(limit, answer).await.unwrap_or(Answer::Silent)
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
        answer == Answer::Yes || (answer != Answer::No && host == record.owner.host)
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

/// Whether `to` takes a new connection within `limit`, and passes large packets both ways.
async fn probe(
    context: &Context,
    to: &HostName,
    address: String,
    hello: &PeerHello,
    limit: Duration,
) -> bool {
    let dialled = timeout(limit, dial_at(context, to, address, hello)).await;
    let has_reached = matches!(dialled, Ok(Ok(_)));
    context.health.outages.note_probe(to, has_reached);
    has_reached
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
    let hello = PeerHello {
        request: PeerRequest::Probe(padding()),
        ..*hello
    };
    PeerResponse::Reach(probe(context, to, address, &hello, PROBE_TIMEOUT).await)
}

/// No record names the host of a guest on a plain export, so an address that is known here may be outdated.
async fn find_address(context: &Context, host: &HostName) -> Option<String> {
    match timeout(LOOKUP_TIMEOUT, context.client.peer(context.name(), host)).await {
        Ok(Ok(Some(address))) => Some(address),
        _ => context.address_of(host),
    }
}
