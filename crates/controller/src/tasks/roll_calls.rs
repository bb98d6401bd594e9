//! The leader's loop that holds the roll calls, and commits their results.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiResult, State};
use tidewater_ownership::DiskId;
use tidewater_policy::disks::settling::{
    due, due_by_owner, record_unknown_disks, settle_disks, unknown_disks, urgent,
};
use tidewater_policy::roll_call::{self, Absentees};
use tokio::time::{Instant, sleep};

use crate::controller::Controller;
use crate::live_state::lengthy;

/// The shortest pause between two rounds. It is a judgement: a guest may be waiting for the next
/// one.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// How many disks are settled before the moving ones are looked at again. That takes about a tenth of a second.
const DISKS_AT_ONCE: usize = 2048;

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    loop {
        let started = Instant::now();
        if let Err(error) = run_round(controller).await {
            tracing::warn!(%error, "cannot hold the roll calls");
        }
        sleep(started.elapsed().clamp(ROUND_INTERVAL, 2 * ROUND_INTERVAL)).await;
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
    if !controller.scan(unknown_disks).is_empty() {
        let unknown = record_unknown_disks(&mut controller.state.write(), &mut undecided);
        controller.commit_all(unknown, "controller").await?;
    }
    let due = controller.scan(due_by_owner);
    for others in due.chunks(DISKS_AT_ONCE) {
        let first = match due.len() > DISKS_AT_ONCE {
            true => controller.scan(urgent),
            false => Vec::new(),
        };
        for disks in [&first, others] {
            let disks = Vec::from_iter(disks.iter().filter(|it| !undecided.contains(it)).copied());
            let count = disks.len();
            let settled = lengthy(count, || {
                settle(controller, mark.generation, &absentees, disks)
            });
            let Some(updates) = settled else {
                return Ok(());
            };
            controller.commit_all(updates, "controller").await?;
        }
    }
    Ok(())
}

/// Holds the roll calls of `disks`, unless the term or the `generation` has ended.
///
/// Only this task changes the open roll calls, so it works on a copy of the state, and holds nobody up. But a report may
/// make a disk unaccounted for again at any moment, so each disk that is so now is settled in the live state.
fn settle(
    controller: &Controller,
    generation: u64,
    absentees: &Absentees,
    disks: Vec<DiskId>,
) -> Option<Vec<RegistryUpdate>> {
    let mut own = State::clone(&controller.state.view());
    let clock = own.fleet.stamp().clock;
    let is_current =
        |it: &State| it.catalog.mark().generation == generation && it.fleet.stamp().clock == clock;
    is_current(&own).then_some(())?;
    let (unaccounted, others): (Vec<_>, Vec<_>) =
        (disks.into_iter()).partition(|it| own.fleet.roll_calls.unaccounted.contains(it));
    let mut updates = settle_disks(&mut own, absentees, &others);
    let mut state = controller.state.write();
    is_current(&state).then_some(())?;
    std::mem::swap(
        &mut state.fleet.roll_calls.open,
        &mut own.fleet.roll_calls.open,
    );
    for disk in unaccounted {
        state.take_turns();
        is_current(&state).then_some(())?;
        updates.extend(settle_disks(&mut state, absentees, &[disk]));
    }
    Some(updates)
}
