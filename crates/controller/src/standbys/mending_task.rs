//! Watches for disks that have lost their standbys, and gives them new ones after
//! `--replace-standby-after`. `standbys::mending` makes the decisions.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_ownership::DiskId;
use tokio::time::sleep;

use super::mending;
use crate::controller::Controller;
use crate::failure::ApiResult;
use crate::fleet::{Seconds, Unprotected};
use crate::planner::StandbyPlacer;
use crate::reconciler;

/// The time between two rounds. It is a judgement: far below any sensible delay, and above the time that a
/// scan of 40,000 standbys takes.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    while let Some(delay) = controller.config.replace_standby_after.0 {
        sleep(ROUND_INTERVAL).await;
        if let Err(error) = mend_once(controller, delay.as_secs_f64()).await {
            tracing::warn!(%error, "cannot replace lost standbys");
        }
    }
}

async fn mend_once(controller: &Controller, delay: Seconds) -> ApiResult<()> {
    let due = note_unprotected(controller, delay);
    let groups = controller.read(|cluster| mending::admit(cluster, &due));
    if groups.is_empty() {
        return Ok(());
    }

    // An evacuation must not be promised the same space meanwhile.
    let _guard = controller.planning.lock().await;
    let sites = controller.read(|cluster| reconciler::sites(cluster, cluster.catalog.hosts.keys()));
    let mut placer = StandbyPlacer::new(sites);
    let (mut updates, mut obstacles) = (Vec::new(), Vec::new());
    for group in &groups {
        let outcome = controller.read(|cluster| mending::mend(cluster, &mut placer, group));
        obstacles.extend(
            group
                .iter()
                .map(|disk| (disk, outcome.as_ref().err().cloned())),
        );
        updates.extend(outcome.unwrap_or_default());
    }
    {
        let unprotected = &mut controller.state.write().fleet.unprotected;
        for (disk, obstacle) in obstacles {
            unprotected
                .entry(*disk)
                .and_modify(|known| known.obstacle = obstacle);
        }
    }
    controller.commit_all(updates, "mending").await
}

/// Brings the fleet's list of unprotected disks up to date, and returns those that have been on it for
/// `delay` seconds.
fn note_unprotected(controller: &Controller, delay: Seconds) -> Vec<DiskId> {
    let mut disks = controller.protected_disks();
    controller.read(|cluster| disks.extend(cluster.catalog.lost_standbys.keys()));
    let mut found = Vec::new();
    controller.read_in_slices(&disks, |cluster, disks| {
        let records = cluster.catalog.records(disks);
        let unprotected = records.filter(|record| mending::is_unprotected(cluster, record));
        found.extend(unprotected.map(|record| record.id));
    });
    let fleet = &mut controller.state.write().fleet;
    let now = fleet.now();
    let mut known = std::mem::take(&mut fleet.unprotected);
    let new = || Unprotected {
        since: now,
        obstacle: None,
    };
    let entries = (found.into_iter()).map(|disk| (disk, known.remove(&disk).unwrap_or_else(new)));
    fleet.unprotected = HashMap::from_iter(entries);
    let due = (fleet.unprotected.iter()).filter(|(_, known)| now - known.since >= delay);
    due.map(|(disk, _)| *disk).collect()
}
