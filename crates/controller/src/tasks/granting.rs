//! The leader's loop that follows the moves under way. It records their events, and updates the racks' grants.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use tidewater_cluster::turns::in_turn;
use tidewater_policy::moves::rack_grants;
use tokio::time::{Instant, sleep, timeout};

use super::announcing;
use crate::controller::Controller;

/// The longest wait for a change, after which the streams' rates are looked at anyway. The value is a judgement.
const ROUND_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// The shortest time between two rounds.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// A round looks at the racks whose hosts have news, and at this many others in turn, whose rates may have drifted.
const RACKS_IN_TURN: usize = 8;
/// A rack's grants are updated at once if any has changed by a third, and after this interval if any has
/// changed by a tenth. Smaller changes are not worth new orders. These values are judgements.
const REGRANT_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut changes = controller.reconciled.subscribe();
    let mut granted_at = HashMap::new();
    for round in 0_usize.. {
        let began = Instant::now();
        announcing::announce_moves(controller);
        for rack in due_racks(controller, round) {
            update_grants(
                controller,
                &rack,
                granted_at.entry(rack.clone()).or_insert(began),
            );
        }
        sleep((4 * began.elapsed()).clamp(ROUND_INTERVAL_MIN, ROUND_INTERVAL_MAX)).await;
        timeout(ROUND_INTERVAL_MAX, changes.changed()).await.ok();
    }
}

/// The capped racks that the round with this number must look at.
fn due_racks(controller: &Controller, round: usize) -> Vec<String> {
    let hosts = std::mem::take(&mut controller.state.write().fleet.attention.for_grants);
    controller.read(|cluster| {
        let (catalog, capped) = (cluster.catalog, &cluster.catalog.racks);
        let with_news =
            (hosts.iter()).filter_map(|it| Some(capped.get_key_value(catalog.rack_of(it)?)?.0));
        let due =
            BTreeSet::from_iter(with_news.chain(in_turn(capped.keys(), RACKS_IN_TURN, round)));
        due.into_iter().cloned().collect()
    })
}

/// Recomputes the hosts' shares of the uplink of `rack`, and sends them out if they have changed
/// enough. See [`REGRANT_INTERVAL`].
fn update_grants(controller: &Controller, rack: &str, granted_at: &mut Instant) {
    let changes = controller.read(|cluster| {
        let grants = rack_grants(cluster, rack);
        Vec::from_iter(
            cluster
                .catalog
                .index
                .hosts
                .in_rack(rack)
                .filter_map(|host| {
                    let (old, new) = (cluster.fleet.grants.get(host), grants.get(host));
                    (old != new).then(|| (host.clone(), old.copied(), new.copied()))
                }),
        )
    });
    let divisor = if granted_at.elapsed() >= REGRANT_INTERVAL {
        10
    } else {
        3
    };
    let is_slight = |(old, new): (u64, u64)| old.abs_diff(new) <= new.max(old) / divisor;
    if changes
        .iter()
        .all(|(_, old, new)| old.zip(*new).is_some_and(is_slight))
    {
        return;
    }
    tracing::trace!(rack, ?changes, "a rack is shared anew");
    // A rack's grants change together, so that they never add up to more than its cap.
    let mut state = controller.state.write();
    for (host, _, new) in &changes {
        state.fleet.grants.remove(host);
        state.fleet.grants.extend(new.map(|it| (host.clone(), it)));
    }
    drop(state);
    *granted_at = Instant::now();
    controller.notify(changes.iter().map(|(host, ..)| host));
}
