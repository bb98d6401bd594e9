//! Reacts to changes in the cluster: updates the soft state, records events for operators, and
//! works out which hosts and tasks have to be woken.
//!
//! Only the leader calls these functions. They do no I/O.

use std::collections::BTreeSet;

use jiff::Timestamp;
use tidewater_api::{Alert, Event, EventKind, MoveState};
use tidewater_cluster::State;
use tidewater_cluster::fleet::AlertKey;
use tidewater_cluster::store::rollouts::RolloutChange;
use tidewater_cluster::store::{CatalogChange, Failure, HostEntry, VmEntry, event};
use tidewater_ownership::{DiskId, DiskRecord, Epoch, HostName, MoveId};

use super::planned::is_planned;
use crate::events::move_event;
use crate::firing::Firing;
use crate::rollout;

/// Who has to be woken after the catalog has changed.
#[derive(Debug, Default)]
pub struct Wakeups {
    /// The hosts whose orders may have changed.
    pub hosts: BTreeSet<HostName>,
    /// Whether every host's orders may have changed.
    pub every_host: bool,
    /// Whether a rollout has changed.
    pub rollouts: bool,
}

/// Brings the soft state up to date with the changes of one transaction, which the catalog already
/// contains.
pub fn apply_changes(state: &mut State, changes: Vec<CatalogChange>) -> Wakeups {
    let mut wakeups = Wakeups::default();
    for change in changes {
        match change {
            CatalogChange::Disk { id, before } => {
                apply_disk_change(state, id, before.as_deref(), &mut wakeups);
            }
            CatalogChange::Host { name, before } => {
                apply_host_change(state, name, before.as_deref(), &mut wakeups);
            }
            CatalogChange::Machine { vm, before } => {
                apply_machine_change(state, vm, before.as_deref(), &mut wakeups);
            }
            CatalogChange::Rollout(change) => {
                wakeups.rollouts = true;
                if let RolloutChange::Turn { host, .. } = &change {
                    wakeups.hosts.insert(host.clone());
                    let now = state.fleet.now();
                    state.fleet.turn_changed_at.insert(host.clone(), now);
                    // A turn has the addresses of a host that this leader has not heard.
                    state.fleet.attention.address_changes +=
                        u64::from(!state.fleet.hosts.contains_key(host));
                }
                if let Some(event) = rollout::announce(&state.catalog, change) {
                    state.fleet.events.push(event);
                }
            }
            CatalogChange::MoveEnded(id) => {
                let entry = state.catalog.moves.get(&id);
                if let Some(ending) = entry.and_then(|entry| entry.ending.as_ref()) {
                    announce_move(state, id, ending.state);
                }
            }
            CatalogChange::Homes { .. } => {}
            CatalogChange::Intent { id, before } => {
                if let Some(entry) = state
                    .catalog
                    .intents
                    .get(&id)
                    .filter(|it| it.is_operators())
                    && before.is_none_or(|it| it.announced_state() != entry.announced_state())
                {
                    let announced = entry.announced_state();
                    let message = format!("evacuation {id} is {announced}");
                    state.fleet.events.push(Event {
                        evacuation: Some(id),
                        ..event(EventKind::Evacuation, announced, message)
                    });
                }
            }
            CatalogChange::Order(event) => state.fleet.events.push(*event),
            CatalogChange::Racks => {
                let State { catalog, fleet, .. } = state;
                let is_capped = |rack| catalog.racks.contains_key(rack);
                (fleet.grants).retain(|host, _| catalog.rack_of(host).is_some_and(is_capped));
                wakeups.every_host = true;
            }
            CatalogChange::Generation | CatalogChange::Revocations => wakeups.every_host = true,
        }
    }
    for host in &wakeups.hosts {
        state.fleet.attention.draw_to(host);
    }
    wakeups
}

fn apply_host_change(
    state: &mut State,
    name: HostName,
    before: Option<&HostEntry>,
    wakeups: &mut Wakeups,
) {
    let after = state
        .catalog
        .hosts
        .get(&name)
        .map(|entry| &entry.registration);
    // The orders of the hosts that share a disk with this host contain its address.
    if before.map(|entry| &entry.registration) != after {
        let peers = state
            .catalog
            .on_host(&name)
            .flat_map(|record| record.hosts());
        wakeups.hosts.extend(peers.cloned());
        // The orders of the hosts in a capped rack list that rack's hosts.
        let registrations = (before.map(|entry| &entry.registration).into_iter()).chain(after);
        let capped = registrations.filter(|it| state.catalog.racks.contains_key(&it.rack));
        let neighbours = capped.flat_map(|it| state.catalog.index.hosts.in_rack(&it.rack));
        wakeups.hosts.extend(neighbours.cloned());
        state.fleet.attention.address_changes += 1;
    }
    if before.is_none() {
        state.fleet.note_joining(&name);
    }
    wakeups.every_host |= state.fleet.follow_host(&state.catalog, &name);
    wakeups.hosts.insert(name);
}

fn apply_machine_change(
    state: &mut State,
    vm: String,
    before: Option<&VmEntry>,
    wakeups: &mut Wakeups,
) {
    let after = state.catalog.machines.stored(&vm).map(|entry| &entry.value);
    let hosts = before.into_iter().chain(after).flat_map(VmEntry::hosts);
    wakeups.hosts.extend(hosts.cloned());
    let (Some(before), Some(after)) = (before, after) else {
        return;
    };
    let (from, to) = (&before.host, &after.host);
    let (what, message) = match (&before.migration, &after.migration, &after.failure) {
        (None, Some(migration), _) => {
            let to = &migration.to;
            (
                "migrating",
                format!("{vm} is migrating from {from} to {to}"),
            )
        }
        _ if from != to => ("moved", format!("{vm} has gone from {from} to {to}")),
        (Some(_), None, Some(Failure { to, reason, .. })) => (
            "migration_failed",
            format!("{vm} stays on {from}, because its migration to {to} failed: {reason}"),
        ),
        _ => return,
    };
    let migration = before.migration.as_ref().or(after.migration.as_ref());
    state.fleet.events.push(Event {
        host: Some(to.clone()),
        evacuation: migration.and_then(|migration| migration.evacuation.clone()),
        vm: Some(vm),
        ..event(EventKind::Vm, what, message)
    });
}

fn apply_disk_change(
    state: &mut State,
    id: DiskId,
    before: Option<&DiskRecord>,
    wakeups: &mut Wakeups,
) {
    let after = state.catalog.disks.get(&id).map(|record| &record.value);
    state.fleet.follow(before, after);
    for record in before.into_iter().chain(after) {
        wakeups.hosts.extend(record.hosts().cloned());
    }
    let (Some(before), Some(after)) = (before, after) else {
        return;
    };
    let what = if after.deleted && !before.deleted {
        "deleted"
    } else if before.epoch == Epoch::UNINITIALIZED && after.epoch > Epoch::UNINITIALIZED {
        "created"
    } else if before.is_rebuilding(after.owner.copy) {
        "rebuilt"
    } else if before.owner != after.owner {
        "moved"
    } else {
        return;
    };
    let message = format!("disk {} was {what} ({})", after.name, after.owner.host);
    state.fleet.events.push(Event {
        disk: Some(after.name.clone()),
        host: Some(after.owner.host.clone()),
        vm: after.vm.clone(),
        ..event(EventKind::Disk, what, message)
    });
}

pub fn announce_move(state: &mut State, id: MoveId, move_state: MoveState) {
    let Some(entry) = state.catalog.moves.get(&id) else {
        return;
    };
    let cluster = state.current();
    let job = cluster.under_way(entry).map_or(&entry.job, |(_, job)| job);
    let event = move_event(entry, &job.to.host, move_state);
    state.fleet.events.push(event);
}

/// Replaces the current alerts with `firing`, and with the unchecked ones that are not among the `judged`. An alert
/// that continues keeps its start time. One that starts, ends or ceases to be planned is recorded as an event.
pub fn set_alerts(state: &mut State, mut firing: Firing, judged: &BTreeSet<AlertKey>) {
    let cluster = state.current();
    let planned = Vec::from_iter(firing.messages.keys().map(|key| is_planned(&cluster, key)));
    let mut former = std::mem::take(&mut *state.fleet.alerts);
    for ((key, message), is_planned) in firing.messages.into_iter().zip(planned) {
        let before = former.remove(&key);
        let (kind, disk, host) = key.clone();
        let now = Timestamp::now();
        let alert = Alert {
            kind,
            disk,
            host,
            since: before.as_ref().map_or(now, |it| it.since),
            message,
            command: firing.commands.remove(&key),
            is_planned,
        };
        if before.is_none_or(|it| it.is_planned != is_planned) {
            announce_alert(
                state,
                &alert,
                if is_planned { "planned" } else { "firing" },
                now,
            );
        }
        state.fleet.alerts.insert(key, alert);
    }
    (state.fleet.unchecked_alerts).retain(|key| former.contains_key(key) && !judged.contains(key));
    for (key, alert) in former {
        if !state.fleet.unchecked_alerts.contains(&key) {
            announce_alert(state, &alert, "resolved", Timestamp::now());
        } else {
            state.fleet.alerts.insert(key, alert);
        }
    }
}

fn announce_alert(state: &mut State, alert: &Alert, what: &str, at: Timestamp) {
    tracing::warn!(kind = %alert.kind, state = what, "{}", alert.message);
    let message = format!("{}: {}", alert.kind, alert.message);
    state.fleet.events.push(Event {
        at,
        disk: alert.disk.clone(),
        host: alert.host.clone(),
        ..event(EventKind::Alert, what, message)
    });
}
