//! Stores the requests with which workers take hosts and give them back, many in one transaction.
//!
//! Invariant: a batch has the effect that its requests would have had one after another, and stores each one's result with
//! it. Only the usual case is handled here. A request that is refused, repeated or too large is decided by itself.
//!
//! Suppose that 300 hosts become ready at once. Any two changes of a rollout conflict, so one commit for each took a quarter
//! of a minute, and the rollout's own loops queued behind them all. Now whoever has the turn stores all that are waiting.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_api::agent::MonotonicTimestamp;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::rollout::{self, Draft, update};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::controller::{Caller, Controller, pause_for_answer};

/// A request needs about three of a transaction's 127 writes, and a condition for each standby on its host.
const REQUESTS_PER_BATCH_MAX: usize = 20;

type Command = Arc<dyn Fn(&Cluster, &mut Draft) -> ApiResult<()> + Send + Sync>;

/// A request about the turn of one host.
pub(crate) struct Request {
    rollout: String,
    host: HostName,
    caller: Caller,
    requested_at: MonotonicTimestamp,
    command: Command,
    reply: oneshot::Sender<Verdict>,
}

impl std::fmt::Debug for Request {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a request about {}", self.host)
    }
}

#[derive(Clone)]
enum Verdict {
    /// Its batch was committed, or may have been.
    Over(ApiResult<()>),
    /// A report must come first, for this reason.
    HeldBack(String),
    /// Nothing was stored, and it must be decided by itself.
    Alone,
}

/// Like [`change`](super::change), for a `command` that concerns the turn of `host`.
pub(crate) async fn change_turn(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    host: &HostName,
    command: impl Fn(&Cluster, &mut Draft) -> ApiResult<()> + Send + Sync + 'static,
) -> ApiResult<()> {
    let (command, began): (Command, _) = (Arc::new(command), Instant::now());
    let requested_at = controller.read(|cluster| cluster.fleet.stamp());
    loop {
        let (reply, mut verdict) = oneshot::channel();
        controller.rollouts.requests.lock().push(Request {
            rollout: id.to_owned(),
            host: host.clone(),
            caller: caller.clone(),
            requested_at,
            command: Arc::clone(&command),
            reply,
        });
        let verdict = loop {
            tokio::select! {
                biased;
                verdict = &mut verdict => break verdict,
                _turn = controller.rollouts.changing.lock() => store_waiting(controller).await,
            }
        };
        let is_cut_short = |_| ApiError::unavailable("its batch of requests was cut short");
        match verdict.map_err(is_cut_short)? {
            Verdict::Over(outcome) => return outcome,
            Verdict::HeldBack(why) => pause_for_answer(began, &why).await?,
            Verdict::Alone => return super::change(controller, caller, id, &*command).await,
        }
    }
}

/// Gives a verdict on each request that is waiting now. The caller has the turn.
async fn store_waiting(controller: &Controller) {
    let mut waiting = std::mem::take(&mut *controller.rollouts.requests.lock());
    waiting.retain(|it| !it.reply.is_closed());
    if let Err(error) = controller.catch_up().await {
        return answer(waiting, &Verdict::Over(Err(error)));
    }
    while !waiting.is_empty() {
        let (mark, batch, update) = controller.scan(|cluster| {
            let batch = choose(cluster, &mut waiting);
            let update = decide(cluster, &batch);
            (cluster.catalog.mark(), batch, update)
        });
        let by = match &batch[..] {
            [only] => &only.caller.name,
            _ => "several workers",
        };
        let committed = match update {
            Some(update) => controller.store.commit(update, by).await,
            None => Ok(None),
        };
        let verdict = match committed {
            Ok(Some(revision)) => {
                batch.iter().for_each(|it| it.caller.note_stored(mark));
                Verdict::Over(controller.reach(revision).await)
            }
            Ok(None) => Verdict::Alone,
            Err(error) => Verdict::Over(Err(error)),
        };
        answer(batch, &verdict);
    }
}

fn answer(requests: impl IntoIterator<Item = Request>, verdict: &Verdict) {
    for request in requests {
        // A worker that has given up asks again.
        request.reply.send(verdict.clone()).ok();
    }
}

/// Takes the next batch out of `waiting`, and answers the requests that it passes over. It tries them all on one draft,
/// so this is only a guess.
fn choose(cluster: &Cluster, waiting: &mut Vec<Request>) -> Vec<Request> {
    let id = waiting[0].rollout.clone();
    let mut draft = (cluster.catalog.rollouts.get(&id)).map(|it| rollout::draft(cluster, it));
    let (mut batch, mut hosts) = (Vec::new(), BTreeSet::new());
    for request in std::mem::take(waiting) {
        if batch.len() >= REQUESTS_PER_BATCH_MAX
            || request.rollout != id
            || !hosts.insert(request.host.clone())
        {
            waiting.push(request);
            continue;
        }
        let part = (draft.as_mut().ok()).and_then(|draft| carry_out(cluster, draft, &request));
        match part.as_ref().map(RegistryUpdate::why_held_back) {
            Some(None) => batch.push(request),
            Some(Some(why)) => answer([request], &Verdict::HeldBack(why.to_owned())),
            None => answer([request], &Verdict::Alone),
        }
    }
    batch
}

/// The update that carries out all of `batch`, if there is one.
fn decide(cluster: &Cluster, batch: &[Request]) -> Option<RegistryUpdate> {
    let stored = cluster.catalog.rollouts.get(&batch.first()?.rollout).ok()?;
    let mut draft = rollout::draft(cluster, stored);
    let parts = batch.iter().map(|it| carry_out(cluster, &mut draft, it));
    let parts = parts.collect::<Option<Vec<_>>>()?;
    (parts.into_iter()).try_fold(update::of(cluster, draft), |all, part| {
        all.can_join(&part).then(|| all.and(part).ok())?
    })
}

/// Applies `request` to `draft`, and returns its result and its own conditions.
fn carry_out(cluster: &Cluster, draft: &mut Draft, request: &Request) -> Option<RegistryUpdate> {
    let cluster = &Cluster {
        requested_at: Some(request.requested_at),
        ..*cluster
    };
    request.caller.may_act(cluster).then_some(())?;
    (request.command)(cluster, draft).ok()?;
    let mut going_down = draft.hosts_going_down();
    going_down.retain(|host| *host == request.host);
    let conditions = rollout::expect_sound_owners(cluster, cluster.new_update(), &going_down);
    request.caller.record(conditions.ok()?, &Ok(())).ok()
}
