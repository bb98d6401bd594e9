//! Notices the intents that come no closer to their ends, whatever the reason.
//!
//! It goes only by the figures that an operator sees, so it also covers a wait that no other check knows of.

use tidewater_api::{AlertKind, Blocked, EvacuationState};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::Intent;

use super::progress::awaits_operator;
use crate::firing::Firing;
use crate::moves::STUCK_SECONDS;

/// How long an intent may stand still if it names no obstacle, or is a step of a larger order. It is a judgement, which
/// outlasts a host's reboot and the migration of a large VM's memory.
const PATIENCE_SECONDS: Seconds = 30.0 * 60.0;

pub fn running<'a>(cluster: &Cluster<'a>) -> impl Iterator<Item = &'a String> {
    let active = cluster.catalog.intents.active();
    (active.filter(|it| it.state == EvacuationState::Running && !it.hold)).map(|it| &it.id)
}

/// Why `intent` has stalled, if `seconds` without progress are too long for it.
pub fn why_stalled(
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
