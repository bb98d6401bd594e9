//! Turning changes into soft state, events, and the hosts whose orders may differ now.

use std::collections::BTreeSet;

use tidewater_api::{Event, EventKind, MoveState};
use tidewater_ownership::{DiskId, DiskRecord, Epoch, HostName, MoveId};

use super::Cluster;
use crate::fleet::event;
use crate::store::CatalogChange;

/// Who has to look again.
#[derive(Debug, Default)]
pub(crate) struct Wakeups {
    pub hosts: BTreeSet<HostName>,
    pub every_host: bool,
    pub planner: bool,
}

impl Cluster {
    pub(crate) fn apply_changes(&mut self, all_news: Vec<CatalogChange>) -> Wakeups {
        let mut stir = Wakeups::default();
        for news in all_news {
            match news {
                CatalogChange::Disk { id, before } => {
                    self.digest_disk(id, before.as_deref(), &mut stir)
                }
                CatalogChange::Host { name, before } => {
                    let after = self.catalog.hosts.get(&name).map(|it| &it.registration);
                    if before.as_ref().map(|it| &it.registration) != after {
                        let neighbours = self.catalog.on_host(&name).flat_map(|it| it.hosts());
                        stir.hosts.extend(neighbours.cloned());
                    }
                    if after.is_none() {
                        self.fleet.hosts.remove(&name);
                        self.fleet.announced_up.remove(&name);
                    }
                    stir.hosts.insert(name);
                }
                CatalogChange::MoveEnded(id) => {
                    let ending = self
                        .catalog
                        .moves
                        .get(&id)
                        .and_then(|it| it.ending.as_ref());
                    if let Some(state) = ending.map(|ending| ending.state) {
                        self.announce_move(id, state);
                    }
                }
                CatalogChange::Evacuation(id) => {
                    stir.planner = true;
                    if let Some(state) = self.catalog.evacuations.get(&id).map(|it| it.state) {
                        let event = event(
                            EventKind::Evacuation,
                            state,
                            format!("evacuation {id} is {state}"),
                        );
                        self.fleet.events.push(Event {
                            evacuation: Some(id),
                            ..event
                        });
                    }
                }
                CatalogChange::Generation => {
                    self.fleet.generation_since = self.fleet.now();
                    stir.every_host = true;
                }
                CatalogChange::Racks | CatalogChange::Revocations => stir.every_host = true,
                CatalogChange::Heard(host) => _ = stir.hosts.insert(host),
            }
        }
        stir
    }

    fn digest_disk(&mut self, id: DiskId, before: Option<&DiskRecord>, stir: &mut Wakeups) {
        let after = self.catalog.disks.get(&id).map(|it| &it.value);
        self.fleet.follow(before, after);
        for record in before.into_iter().chain(after) {
            stir.hosts.extend(record.hosts().cloned());
            stir.planner |= record.moving.is_some();
        }
        let (Some(before), Some(after)) = (before, after) else {
            return;
        };
        let state = if after.deleted && !before.deleted {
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
        let (disk, host) = (after.name.clone(), after.owner.host.clone());
        let event = event(
            EventKind::Disk,
            state,
            format!("disk {disk} was {state} ({host})"),
        );
        self.fleet.events.push(Event {
            disk: Some(disk),
            host: Some(host),
            vm: after.vm.clone(),
            ..event
        });
    }

    /// Makes an event of each move and host whose state is not the one last announced.
    pub(crate) fn announce(&mut self) {
        let states = self
            .moves_under_way()
            .map(|(record, job)| (job.id, self.move_state(record, job)));
        for (id, state) in states.collect::<Vec<_>>() {
            let progress = self.fleet.progress.get_mut(&id);
            if progress.is_some_and(|it| it.announced.replace(state) != Some(state)) {
                self.announce_move(id, state);
            }
        }
        let has_turned = |host: &&HostName| match self.fleet.announced_up.contains(*host) {
            true => self.is_known_down(host),
            false => self.is_up(host),
        };
        let turned: Vec<_> = self
            .fleet
            .hosts
            .keys()
            .filter(has_turned)
            .cloned()
            .collect();
        for host in turned {
            let was_up = self.fleet.announced_up.remove(&host);
            if !was_up {
                self.fleet.announced_up.insert(host.clone());
            }
            let state = if was_up { "down" } else { "up" };
            let event = event(EventKind::Host, state, format!("{host} is {state}"));
            self.fleet.events.push(Event {
                host: Some(host),
                ..event
            });
        }
    }

    fn announce_move(&mut self, id: MoveId, state: MoveState) {
        let Some(entry) = self.catalog.moves.get(&id) else {
            return;
        };
        let to = &self
            .under_way(entry)
            .map_or(&entry.job, |(_, job)| job)
            .to
            .host;
        let message = format!(
            "the move of {} from {} to {to} is {state}",
            entry.name, entry.from
        );
        self.fleet.events.push(Event {
            disk: Some(entry.name.clone()),
            host: Some(to.clone()),
            move_id: Some(id),
            vm: entry.vm.clone(),
            evacuation: entry.job.evacuation.clone(),
            ..event(EventKind::Move, state, message)
        });
    }
}
