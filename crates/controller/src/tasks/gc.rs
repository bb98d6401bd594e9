//! The leader's slow periodic work: it deletes what has expired, and stores the soft state that the
//! next leader should have.
//!
//! It discards retired copies after their retention, and prunes old moves, evacuations, request
//! results and tombstones. It stores the late statistics of moves, and the copies' high-water
//! marks.

use std::collections::BTreeSet;
use std::time::Duration;

use imbl::OrdSet;
use tidewater_cluster::fleet::FRESH_SECONDS;
use tidewater_cluster::store::{HighWaterMarksEntry, RegistryUpdate};
use tidewater_cluster::turns::{self, Cursor};
use tidewater_cluster::{Cluster, State};
use tidewater_ownership::{HostName, Position};
use tidewater_policy::disks::reclaiming;
use tidewater_policy::facts::standbys;
use tidewater_policy::{expiry, moves};
use tokio::time::sleep;

use crate::controller::Controller;

/// The period of the loop. It and the multiples below are judgements, and were not measured.
const TICK: Duration = Duration::from_millis(500);
/// Each host's high-water marks are stored every two minutes. With 2,000 hosts, that is at most 17
/// registry writes a second.
const TICKS_PER_HIGH_WATER_MARKS: usize = 240;
/// When more hosts than this fall silent at once, they take turns too. The leader itself may be behind, and must not make
/// that worse.
const SILENT_HOSTS_PER_TICK: usize = 128;
/// Retired copies and the results of requests are checked for expiry every two seconds.
const TICKS_PER_RETENTION: usize = 4;
/// The history is pruned once a minute, because that scans all of it.
const TICKS_PER_PRUNING: usize = 120;

/// Runs for as long as this controller leads.
pub(super) async fn run(controller: &Controller) {
    let (mut retaining, mut expiring) = (Cursor::default(), BTreeSet::new());
    for tick in 1_usize.. {
        sleep(TICK).await;
        forget_ended_moves(&mut controller.state.write());
        let mut updates = controller.read(|cluster| {
            let mut updates = moves::store_late_stats(cluster);
            if tick.is_multiple_of(TICKS_PER_RETENTION) {
                expiring.extend(retaining.next(&cluster.catalog.index.retaining));
                updates.extend(expiry::expired_results(cluster));
            }
            updates.extend(reclaiming::expired_copies(
                cluster,
                reclaiming::Retention {
                    abandoned: controller.config.keep_abandoned,
                    stale: controller.config.keep_stale,
                },
                &mut expiring,
            ));
            if tick.is_multiple_of(TICKS_PER_PRUNING) {
                updates.extend(expiry::old_history(cluster, controller.config.keep_history));
            }
            updates
        });
        updates.extend(due_high_water_marks(controller, tick));
        if let Err(error) = controller.commit_all(updates, "controller").await {
            tracing::warn!(%error, "cannot store statistics and high-water marks, or delete what has expired");
        }
    }
}

/// The updates that store the high-water marks of the hosts that are due in this `tick`.
fn due_high_water_marks(controller: &Controller, tick: usize) -> Vec<RegistryUpdate> {
    // The next leader has only the registry to tell it whether a standby that is down has a recovery
    // point, so a standby's first high-water mark is stored at once.
    let unmarked = std::mem::take(&mut controller.state.write().fleet.unmarked);
    let (mut due, mut still_unmarked) = (BTreeSet::new(), OrdSet::new());
    controller.scan(|cluster| {
        for record in cluster.catalog.records(&unmarked) {
            let standbys = record.standby_locations();
            for at in standbys.filter(|at| cluster.stored_high_water_mark(at).is_none()) {
                still_unmarked.insert(record.id);
                due.extend(standbys::has_unrecorded_point(cluster, at).then(|| at.host.clone()));
            }
        }
    });
    {
        // This adds the smaller set to the larger, which is usually the few new disks to all the others.
        let unmarked = &mut controller.state.write().fleet.unmarked;
        *unmarked = std::mem::take(unmarked).union(still_unmarked);
    }
    // The other hosts take turns, so that the registry sees no bursts. A host that has fallen silent is
    // stored at once, because it will not tell the next leader itself.
    controller.read(|cluster| {
        let hosts = cluster.catalog.index.hosts.all().iter();
        let in_turn =
            (hosts.skip(tick % TICKS_PER_HIGH_WATER_MARKS)).step_by(TICKS_PER_HIGH_WATER_MARKS);
        let silent = (cluster.fleet.attention).unheard_since(cluster.now - FRESH_SECONDS);
        let silent = Vec::from_iter(silent.filter(|it| cluster.host_status(it).is_some()));
        let silent = turns::in_turn(&silent, SILENT_HOSTS_PER_TICK, tick).copied();
        due.extend(in_turn.chain(silent).cloned());
    });
    controller.scan(|cluster| {
        let registered = (due.iter()).filter(|host| cluster.catalog.hosts.contains_key(*host));
        Vec::from_iter(registered.filter_map(|host| store_high_water_marks(cluster, host)))
    })
}

fn forget_ended_moves(State { catalog, fleet, .. }: &mut State) {
    fleet.forget_ended_moves(catalog);
}

/// The update that stores the high-water marks of the live copies on `host`, if they have changed.
/// A mark never falls, because [`Cluster::high_water_mark`] includes the stored value.
fn store_high_water_marks(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let live = cluster.catalog.live_copies_on(host);
    let positions =
        live.filter_map(|(location, _)| Some((location.copy, cluster.high_water_mark(location)?)));
    let entry = HighWaterMarksEntry(
        positions
            .filter(|(_, at)| *at > Position::default())
            .collect(),
    );
    let stored = cluster.catalog.stored_high_water_marks.get(host);
    let is_same = stored.map_or(entry.0.is_empty(), |stored| stored.value == entry);
    (!is_same).then(|| cluster.new_update().replace(host, stored, &entry))
}
