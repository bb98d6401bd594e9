//! Checks the alerts twice a second, and pushes them to each configured Alertmanager.

mod pushing;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_policy::monitoring::watchlist::{self, Watchlist};
use tidewater_policy::monitoring::{self, can_judge, events, silence};
use tidewater_policy::power_off::control_plane;
use tokio::time::sleep;

use self::pushing::push;
use super::{announcing, ingest};
use crate::controller::Controller;

/// How often the alerts are checked. It is a judgement: a tenth of the lag at which a standby's
/// alert fires.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often the store is asked for its troubles. This outlasts an election in etcd.
const REGISTRY_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Arc<Controller>) {
    let check = async {
        loop {
            // A large fleet's check has a thread of its own, so that it and planning do not delay each other.
            let controller = Arc::clone(controller);
            let checked = tokio::task::spawn_blocking(move || refresh_alerts(&controller));
            checked.await.ok();
            sleep(CHECK_INTERVAL).await;
        }
    };
    let pushes = controller
        .config
        .alertmanagers
        .iter()
        .map(|url| push(controller, url));
    tokio::join!(check, check_registry(controller), join_all(pushes));
}

/// Keeps the fleet's `registry_troubles` current. Trouble counts only once it has been found
/// twice in a row, because every election in etcd fails some requests.
async fn check_registry(controller: &Controller) {
    let mut was_troubled = false;
    loop {
        let mut troubles = controller.store.registry.troubles().await;
        troubles.retain(|it| {
            !controller.read(|cluster| control_plane::is_planned_trouble(cluster, it))
        });
        let is_troubled = !troubles.is_empty();
        // The first verdict lets inherited alerts end, some of which only an inspection raises.
        if !is_troubled && controller.read(|it| it.fleet.registry_troubles.is_none()) {
            crate::exposure::inspect(controller).await;
        }
        if was_troubled || !is_troubled {
            controller.state.write().fleet.registry_troubles = Some(troubles);
        }
        was_troubled = is_troubled;
        sleep(REGISTRY_CHECK_INTERVAL).await;
    }
}

/// Checks the alerts now, and stores the result in the fleet.
pub(crate) fn refresh_alerts(controller: &Controller) {
    let mut checks = controller.alerting.lock();
    *checks += 1;
    // The time for which a report waits here is the leader's own, and is neither lag nor silence.
    ingest::receive_all(controller);
    let (hosts, view) = {
        let state = &mut *controller.state.write();
        state.fleet.notice_pause();
        (watchlist::take_hosts(state, *checks), state.clone())
    };
    let cluster = &view.current();
    announcing::announce_hosts(controller, cluster, &hosts);
    let mut firing = monitoring::firing(cluster, controller.security.expires_at());
    crate::exposure::check(controller, &mut firing);
    let list = Watchlist::check(cluster, &hosts, &mut firing);
    let groups = silence::raise(cluster, &mut firing);
    let unchecked = cluster.fleet.unchecked_alerts.iter();
    let judged = BTreeSet::from_iter(unchecked.filter(|key| can_judge(cluster, key)).cloned());
    let state = &mut *controller.state.write();
    if state.leading && state.fleet.stamp().clock == view.fleet.stamp().clock {
        state.fleet.silent_groups = groups.into();
        list.carry_over(state, &firing);
        events::set_alerts(state, firing, &judged);
    }
}

#[cfg(test)]
pub(crate) mod tests;
