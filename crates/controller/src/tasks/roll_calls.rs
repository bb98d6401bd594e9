//! The leader's loop that holds the roll calls, and commits their results.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::ApiResult;
use tidewater_policy::disks::settling::{due, due_by_owner, record_unknown_disks, settle_disks};
use tidewater_policy::roll_call::{self, Absentees};
use tidewater_registry::Transaction;
use tokio::time::{Instant, sleep};

use crate::controller::Controller;

/// The shortest pause between two rounds. It is a judgement: a guest may be waiting for the next
/// one.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// How many disks are settled in one change of the state, and in one transaction. A disk takes up to
/// three of the transaction's writes, and the head key takes one.
const DISKS_AT_ONCE: usize = (Transaction::OPERATIONS_MAX - 1) / 3;

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    loop {
        let started = Instant::now();
        if let Err(error) = run_round(controller).await {
            tracing::warn!(%error, "cannot hold the roll calls");
        }
        // A round over a whole fleet is long, and must leave time for the hosts' reports.
        sleep(started.elapsed().clamp(ROUND_INTERVAL, 10 * ROUND_INTERVAL)).await;
    }
}

async fn run_round(controller: &Controller) -> ApiResult<()> {
    let seen = std::mem::take(&mut controller.state.write().fleet.roll_calls.latest_seen);
    if controller.read(|cluster| seen <= cluster.catalog.mark() && due(cluster).next().is_none()) {
        return Ok(());
    }
    // Once the catalog is current, an earlier report that is ahead of it is ahead of the registry.
    let grants = controller.read(roll_call::unrecorded_grants);
    let (mark, is_contradicted) = controller
        .read_current(|cluster| {
            let is_unrecorded = |grant: &_| roll_call::lacks_grant(cluster, *grant);
            Ok((cluster.catalog.mark(), grants.iter().any(is_unrecorded)))
        })
        .await?;
    if seen > mark || is_contradicted {
        let why = "a host has seen a later state of it";
        return controller
            .store
            .begin_generation(seen.max(mark).generation, why)
            .await;
    }
    // Whichever hosts count as present have had their unknown disks recorded first. A deleted disk
    // that has come back is then never served under a name that a newer disk has taken.
    let absentees = controller.read(Absentees::of);
    let mut undecided = BTreeSet::new();
    let unknown = record_unknown_disks(&mut controller.state.write(), &mut undecided);
    controller.commit_all(unknown, "controller").await?;

    let mut due = controller.read(due_by_owner);
    due.retain(|disk| !undecided.contains(disk));
    let mut updates = Vec::new();
    for disks in due.chunks(DISKS_AT_ONCE) {
        {
            let state = &mut controller.state.write();
            if state.catalog.mark().generation != mark.generation {
                return Ok(());
            }
            updates.extend(settle_disks(state, &absentees, disks));
        }
        tokio::task::yield_now().await;
    }
    controller.commit_all(updates, "controller").await
}
