//! Notices the intents that come no closer to their ends, whatever the reason.
//!
//! It goes only by the figures that an operator sees, so it also covers a wait that no other check knows of.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewater_api::{AlertKind, Blocked, EvacuationState, Move, MoveState};

use super::progress::{awaits_operator, progress_from};
use super::tally::Tally;
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::fleet::Seconds;
use crate::monitoring::Firing;
use crate::moves::STUCK_SECONDS;
use crate::store::Intent;

/// The time between two looks, each of which counts all that every intent has left. It is a judgement.
const INTERVAL: Duration = Duration::from_secs(15);
/// How long an intent may stand still if it names no obstacle, or is a step of a larger order. It is a judgement, which
/// outlasts a host's reboot and the migration of a large VM's memory.
const PATIENCE_SECONDS: Seconds = 30.0 * 60.0;

/// What the last look has found.
#[derive(Debug, Default)]
pub(crate) struct Stalls {
    /// One message for each order that has stalled.
    messages: BTreeMap<String, String>,
    /// Whether no intent has stood still ever since this leader's first look.
    is_complete: bool,
}

/// The figures that change whenever an intent advances: what it has left, and the bytes that count as its progress.
type Figures = (u64, u64, usize, u64);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let (mut unchanged, mut first_look) = (HashMap::<String, (Figures, Seconds)>::new(), None);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let (now, ids) = controller.read(|it| (it.now, Vec::from_iter(running(it).cloned())));
        let first_look = *first_look.get_or_insert(now);
        let (former, mut messages) = (std::mem::take(&mut unchanged), BTreeMap::new());
        for id in ids {
            let counted = Tally::in_slices(controller, &id).map(|(_, tally)| tally);
            let seen = controller.read(|cluster| {
                let intent = cluster.catalog.intents.get(&id)?;
                let tally = counted.unwrap_or_else(|| Tally::whole(cluster, intent));
                let progress = progress_from(cluster, intent, &tally);
                // A guest's writes are sent to a ready move too, and are no progress.
                let is_ready = |it: &Move| it.state == MoveState::Ready;
                let rests = tally.standbys_left == 0 && tally.under_way.values().all(is_ready);
                let bytes = progress.bytes_sent + progress.bytes_seeded.unwrap_or(0);
                let bytes = if rests { 0 } else { bytes };
                let figures = (
                    tally.disks_left,
                    tally.standbys_left,
                    tally.machines.len(),
                    bytes,
                );
                let before = former.get(&id).filter(|(old, _)| *old == figures);
                let since = before.map_or(now, |(_, since)| *since);
                if let Some(why) = why_stalled(cluster, intent, &progress.blocked, now - since) {
                    messages.entry(intent.to_string()).or_insert(why);
                }
                Some((figures, since))
            });
            unchanged.extend(seen.map(|it| (id, it)));
            tokio::task::yield_now().await;
        }
        controller.state.write().fleet.obstacles.stalls = Stalls {
            messages,
            is_complete: unchanged.values().all(|(_, since)| *since > first_look),
        };
    }
}

fn running<'a>(cluster: &Cluster<'a>) -> impl Iterator<Item = &'a String> {
    let active = cluster.catalog.intents.active();
    (active.filter(|it| it.state == EvacuationState::Running && !it.hold)).map(|it| &it.id)
}

/// Why `intent` has stalled, if `seconds` without progress are too long for it.
fn why_stalled(
    cluster: &Cluster,
    intent: &Intent,
    blocked: &[Blocked],
    seconds: Seconds,
) -> Option<String> {
    let records = || {
        blocked
            .iter()
            .filter_map(|it| Some((it, cluster.catalog.named(&it.disk)?)))
    };
    // Only an operator ends a hold, so more patience would not help.
    let held = records().find(|(_, record)| {
        (record.foreground_move()).is_some_and(|job| awaits_operator(cluster, job))
    });
    let is_overdue = match held {
        Some(_) if intent.is_operators() => seconds >= STUCK_SECONDS,
        _ => seconds >= PATIENCE_SECONDS,
    };
    is_overdue.then(|| match held.map(|(it, _)| it).or(blocked.first()) {
        Some(Blocked { disk, reason }) => format!("{disk} waits ({reason})"),
        None => "it names no obstacle, so check its hosts with `tidewater host list`".to_owned(),
    })
}

/// Raises one alert for all orders that have stalled, because one cause can stop many.
pub(crate) fn check(cluster: &Cluster, firing: &mut Firing) {
    let messages = &cluster.fleet.obstacles.stalls.messages;
    if let Some((order, why)) = messages.first_key_value() {
        let others = match messages.len() - 1 {
            0 => String::new(),
            count => format!(", like {count} more"),
        };
        let message = format!("{order} makes no progress{others}: {why}");
        firing.about_host(AlertKind::MoveStuck, None, message);
    }
}

/// Whether this leader can tell if a stall that its predecessor had found is over.
pub(crate) fn are_judged(cluster: &Cluster) -> bool {
    cluster.fleet.obstacles.stalls.is_complete || running(cluster).next().is_none()
}
