//! Records the events that no change of the registry causes, because only reports or their absence show them.

use tidewater_api::{Event, EventKind};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::event;
use tidewater_ownership::HostName;
use tidewater_policy::facts::moves;
use tidewater_policy::monitoring::events::announce_move;

use crate::controller::Controller;

/// Records an event for each move whose state differs from its last event.
pub(crate) fn announce_moves(controller: &Controller) {
    let (changed, has_queued) = controller.read(|cluster| {
        let changed = cluster.streaming_moves().filter_map(|(record, job)| {
            let announced = cluster.fleet.progress.get(&job.id)?.announced;
            (announced != Some(moves::move_state(cluster, record, job))).then_some(job.id)
        });
        (
            Vec::from_iter(changed),
            !cluster.fleet.newly_queued.is_empty(),
        )
    });
    if changed.is_empty() && !has_queued {
        return;
    }
    let mut hold = controller.state.write();
    for id in std::mem::take(&mut hold.fleet.newly_queued)
        .into_iter()
        .chain(changed)
    {
        hold.take_turns();
        let state = &mut *hold;
        // The move may have ended since, and that event must stay its last.
        let cluster = state.current();
        let under_way = (cluster.catalog.moves.get(&id)).and_then(|entry| cluster.under_way(entry));
        let Some(now) = under_way.map(|(record, job)| moves::move_state(&cluster, record, job))
        else {
            continue;
        };
        let progress = state.fleet.progress.get_mut(&id);
        if progress.is_some_and(|progress| progress.announced.replace(now) != Some(now)) {
            announce_move(state, id, now);
        }
    }
}

/// Records an event for each of `hosts` that has come up or gone down since its last event.
pub(crate) fn announce_hosts(controller: &Controller, cluster: &Cluster, hosts: &[HostName]) {
    let has_changed = |host: &&HostName| match cluster.fleet.announced_up.contains(*host) {
        true => cluster.is_known_down(host),
        false => cluster.is_up(host),
    };
    let mut changed_hosts = Vec::from_iter(hosts.iter().filter(has_changed).cloned());
    let state = &mut *controller.state.write();
    changed_hosts.retain(|host| state.catalog.hosts.contains_key(host));
    for host in changed_hosts {
        let was_up = state.fleet.announced_up.remove(&host).is_some();
        if !was_up {
            state.fleet.announced_up.insert(host.clone());
        }
        let what = if was_up { "down" } else { "up" };
        let message = format!("{host} is {what}");
        state.fleet.events.push(Event {
            host: Some(host),
            ..event(EventKind::Host, what, message)
        });
    }
}
