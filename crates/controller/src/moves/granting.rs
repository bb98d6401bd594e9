//! The leader's loop that follows the moves under way. It records their events, and updates the racks' grants.

use std::time::Duration;

use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep, timeout};

use super::grants::rack_grants;
use crate::controller::Controller;
use crate::monitoring::events;

/// The longest wait for a change, after which the streams' rates are looked at anyway. The value is a judgement.
const ROUND_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// The shortest time between two rounds, each of which reads every stream that leaves a capped rack.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// Grants are updated at once if any has changed by a third, and after this interval if any has
/// changed by a tenth. Smaller changes are not worth new orders. These values are judgements.
const REGRANT_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut changes = controller.reconciled.subscribe();
    let mut granted_at = Instant::now();
    loop {
        events::announce_moves(controller);
        update_grants(controller, &mut granted_at);
        sleep(ROUND_INTERVAL_MIN).await;
        timeout(ROUND_INTERVAL_MAX, changes.changed()).await.ok();
    }
}

/// Recomputes the hosts' shares of their racks' uplinks, and sends them out if they have changed
/// enough. See [`REGRANT_INTERVAL`].
fn update_grants(controller: &Controller, granted_at: &mut Instant) {
    let changed: Vec<HostName> = {
        let grants = controller.read(rack_grants);
        let current = &mut controller.state.write().fleet.grants;
        let differs_by = |divisor: u64| {
            grants.len() != current.len()
                || grants.iter().any(|(host, new)| {
                    current
                        .get(host)
                        .is_none_or(|old| old.abs_diff(*new) > new.max(old) / divisor)
                })
        };
        let is_due = granted_at.elapsed() >= REGRANT_INTERVAL;
        // All grants change together, so that those of one rack never add up to more than its cap.
        if !differs_by(if is_due { 10 } else { 3 }) {
            return;
        }
        tracing::trace!(?grants, "the racks are shared anew");
        let former = std::mem::replace(current, grants);
        let hosts = former.keys().chain(current.keys());
        hosts
            .filter(|host| former.get(*host) != current.get(*host))
            .cloned()
            .collect()
    };
    *granted_at = Instant::now();
    controller.notify(&changed);
}
