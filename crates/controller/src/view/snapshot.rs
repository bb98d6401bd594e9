//! The cluster in the planner's terms.

use std::collections::BTreeMap;

use tidewater_api::{EvacuationState, MoveState};
use tidewater_ownership::{DiskRecord, Epoch, HostName};

use super::Cluster;
use crate::planner::{Disk, Job, MoveStage, Order, Site, Sites};
use crate::store::EvacuationEntry;

impl Cluster {
    /// These hosts, with what is on its way to them.
    pub(crate) fn sites<'a>(&self, hosts: impl Iterator<Item = &'a HostName>) -> Sites {
        let mut sites = self.bare_sites(hosts);
        let mut expect = |host: &HostName, bytes: u64| {
            if let Some(site) = sites.hosts.get_mut(host) {
                site.incoming_bytes = site.incoming_bytes.saturating_add(bytes);
            }
        };
        for (record, job) in self.moves_under_way() {
            expect(&job.to.host, self.planner_disk(record).bytes_incoming());
        }
        for (copy, disk) in &self.fleet.seeding {
            let Some(record) = self.catalog.disks.get(disk) else {
                continue;
            };
            for location in record
                .standby_locations()
                .filter(|location| location.copy == *copy)
            {
                let lacking = self
                    .allocated_bytes(&record.owner)
                    .saturating_sub(self.allocated_bytes(location));
                expect(&location.host, lacking);
            }
        }
        mark_evacuating(
            &mut sites,
            self.catalog.active_evacuations().flat_map(|it| &it.hosts),
        );
        sites
    }

    pub(super) fn bare_sites<'a>(&self, hosts: impl Iterator<Item = &'a HostName>) -> Sites {
        let now = self.fleet.now();
        let site = |host: &HostName| {
            let (entry, presence) = (self.catalog.hosts.get(host)?, self.presence(host));
            let other_traffic = presence.map_or(0, |presence| {
                let standbys = presence.standbys.values().map(|it| it.bytes_per_second);
                standbys.fold(presence.forwarded_bytes_per_second, u64::saturating_add)
            });
            let site = Site {
                rack: entry.registration.rack.clone(),
                up: presence.is_some_and(|it| it.is_up(now)) && !self.catalog.awaits(host),
                cordoned: entry.cordoned,
                evacuating: false,
                capacity_bytes: presence.map_or(0, |it| it.capacity_bytes),
                free_bytes: presence.map_or(0, |it| it.free_bytes),
                incoming_bytes: 0,
                copies: self.catalog.count_on(host) as u64,
                uplink: entry.registration.uplink_bytes_per_second,
                other_traffic,
            };
            Some((host.clone(), site))
        };
        let caps = self
            .catalog
            .racks
            .iter()
            .map(|(name, it)| (name.clone(), it.uplink_bytes_per_second));
        Sites {
            hosts: hosts.filter_map(site).collect(),
            rack_uplinks: caps.collect(),
        }
    }

    /// A disk by itself, with no evacuation's wishes.
    pub(crate) fn planner_disk(&self, record: &DiskRecord) -> Disk {
        let reusable = || {
            record
                .retired
                .iter()
                .filter(|retired| retired.is_expendable())
        };
        let seeds = reusable()
            .filter(|retired| retired.owned.is_some())
            .map(|it| &it.location);
        let abandoned = reusable().filter(|retired| retired.owned.is_none());
        let (owner, standby) = (self.copy_report(&record.owner), record.standby.as_ref());
        let job = record.moving.as_ref().map(|job| Job {
            to: job.to.host.clone(),
            planned: job.evacuation.is_some(),
            stage: match self.move_state(record, job) {
                MoveState::Queued => MoveStage::Queued,
                MoveState::Ready | MoveState::Switching => MoveStage::Ready,
                _ => MoveStage::Copying,
            },
            held: job.held,
            rank: job.rank,
            limit_bytes_per_second: job.limit_bytes_per_second,
            bytes_remaining: self.bytes_remaining(record, job),
            bytes_per_second: self
                .move_report(record, job)
                .map_or(0, |it| it.copy_bytes_per_second),
            seconds_admitted: self
                .fleet
                .progress
                .get(&job.id)
                .map_or(0.0, |it| self.fleet.now() - it.since),
            // While there was no leader, the destination may have had no orders.
            silent_seconds: self
                .silent_seconds(record, job)
                .min(self.seconds_listening()),
            waits_for_space: self.is_short_of_space(&job.to.host)
                && self
                    .move_report(record, job)
                    .is_some_and(|report| report.error.is_some()),
        });
        Disk {
            id: record.id,
            vm: record.vm.clone(),
            owner: record.owner.host.clone(),
            allocated_bytes: self.allocated_bytes(&record.owner),
            write_bytes_per_second: owner.map_or(0, |it| it.write_bytes_per_second),
            writes_per_second: owner.map_or(0, |it| it.writes_per_second),
            flushes_per_second: owner.map_or(0, |it| it.flushes_per_second),
            standby: standby.map(|it| it.location.host.clone()),
            replacement: standby.and_then(|it| Some(it.replacement.as_ref()?.host.clone())),
            seeds: seeds
                .map(|location| (location.host.clone(), self.allocated_bytes(location)))
                .collect(),
            abandoned: abandoned
                .map(|retired| retired.location.host.clone())
                .collect(),
            siblings: self.siblings_host(record),
            order: None,
            standby_must_leave: false,
            job,
        }
    }

    fn siblings_host(&self, record: &DiskRecord) -> Option<HostName> {
        let siblings = self
            .catalog
            .of_vm(record.vm.as_ref()?)
            .filter(|it| it.id != record.id);
        let hosts = siblings.map(|sibling| match &sibling.moving {
            Some(job) if job.admitted => &job.to.host,
            _ => &sibling.owner.host,
        });
        hosts
            .filter(|host| **host != record.owner.host)
            .min()
            .cloned()
    }

    /// All that the planner needs for the evacuations under way, and for `proposed` as well.
    pub(crate) fn snapshot(&self, proposed: Option<&EvacuationEntry>) -> (Sites, Vec<Disk>) {
        let mut sites = self.sites(self.catalog.hosts.keys());
        mark_evacuating(&mut sites, proposed.iter().flat_map(|it| &it.hosts));
        let moving = self
            .moves_under_way()
            .map(|(record, _)| (record.id, self.planner_disk(record)));
        let mut disks: BTreeMap<_, _> = moving.collect();
        for evacuation in self
            .catalog
            .active_evacuations()
            .map(|it| &it.value)
            .chain(proposed)
        {
            let paused = evacuation.state == EvacuationState::Paused;
            let order = Order {
                paused,
                hold: evacuation.hold,
                all_at_once: evacuation.all_at_once,
            };
            let remains = self.remains(evacuation);
            for (id, record) in remains.disks {
                if evacuation.hosts.contains(&record.owner.host)
                    && record.epoch > Epoch::UNINITIALIZED
                    && !self.is_spared(&evacuation.id, id)
                {
                    disks
                        .entry(id)
                        .or_insert_with(|| self.planner_disk(record))
                        .order = Some(order);
                }
            }
            for (id, record) in remains.standbys.into_iter().filter(|_| !paused) {
                disks
                    .entry(id)
                    .or_insert_with(|| self.planner_disk(record))
                    .standby_must_leave = true;
            }
        }
        (sites, disks.into_values().collect())
    }
}

fn mark_evacuating<'a>(sites: &mut Sites, hosts: impl Iterator<Item = &'a HostName>) {
    for host in hosts {
        sites
            .hosts
            .entry(host.clone())
            .and_modify(|site| site.evacuating = true);
    }
}
