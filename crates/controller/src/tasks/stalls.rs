//! The leader's loop that notices the intents which come no closer to their ends.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewater_api::{Move, MoveState};
use tidewater_cluster::fleet::{Seconds, Stalls};
use tidewater_policy::intents::stalls::{running, why_stalled};
use tidewater_policy::intents::{Tally, progress_from};

use crate::controller::Controller;

/// The time between two looks, each of which counts all that every intent has left. It is a judgement.
const INTERVAL: Duration = Duration::from_secs(15);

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
            let seen = controller.scan(|cluster| {
                let intent = cluster.catalog.intents.get(&id)?;
                let tally = Tally::of(cluster, intent);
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
