//! A controller's cached copy of the registry, with indexes so that no event needs a scan of all
//! disks.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::RangeBounds;
use std::str::FromStr;

use imbl::{HashMap, OrdMap, OrdSet};
use jiff::Timestamp;
use tidewater_api::agent::RegistryMark;
use tidewater_api::{MoveState, Revocation};
use tidewater_ownership::{
    CopyId, CopyLocation, DiskId, DiskName, DiskRecord, Epoch, HostName, MoveId, Origin, Retired,
    Role,
};
use tidewater_registry::Revision;
use tidewater_version::Version;

use super::compatibility::{self, Incompatible};
use super::entries::{
    ArrivalEntry, Entry, Generation, HEAD, HighWaterMarksEntry, HostEntry, LostStandby, MoveEntry,
    NameEntry, RackEntry, RequestEntry, ScrubEntry, Tombstone, Versioned, Waiver, is_renamed,
};
use super::evacuations::EvacuationEntry;
use super::failovers::FailoverEntry;
use super::homes::{self, Homes, HomesEntry};
use super::intents::{Intent, Intents};
use super::log::{EventsEntry, Log, OrderEntry};
use super::machines::{Machines, VmEntry};
use super::rollouts::{RolloutChange, Rollouts};
use super::rules::{GroupEntry, Rules, RulesEntry};
use super::schedules::ScheduleEntry;
use crate::shared::{Shared, SortedTable, Table};

/// Every entry of the registry, decoded, as of one revision.
///
/// The registry watch feeds each changed key to [`Catalog::apply`], a whole transaction at a time.
/// Nothing else changes the catalog: a controller's own updates reach it through the watch too.
/// [`Catalog::index`] always agrees with `disks`, `moves` and `hosts`.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// The version of the [`HEAD`] key. The catalog is the registry as it was at that revision.
    pub revision: Revision,
    pub generation: Option<Versioned<Generation>>,
    pub disks: Table<DiskId, Versioned<DiskRecord>>,
    pub names: OrdMap<DiskName, Versioned<NameEntry>>,
    pub tombstones: OrdMap<DiskId, Versioned<Tombstone>>,
    pub lost_standbys: OrdMap<DiskId, Versioned<LostStandby>>,
    pub scrubs: OrdMap<DiskId, Versioned<ScrubEntry>>,
    pub moves: Table<MoveId, Versioned<MoveEntry>>,
    pub intents: Intents,
    pub homes: Homes,
    pub failovers: OrdMap<HostName, Versioned<FailoverEntry>>,
    pub hosts: SortedTable<HostName, Versioned<HostEntry>>,
    pub racks: OrdMap<String, Versioned<RackEntry>>,
    pub stored_high_water_marks: SortedTable<HostName, Versioned<HighWaterMarksEntry>>,
    pub revocations: OrdMap<String, Versioned<Revocation>>,
    pub requests: OrdMap<uuid::Uuid, Versioned<RequestEntry>>,
    pub waivers: OrdMap<HostName, Versioned<Waiver>>,
    pub arrivals: OrdMap<HostName, Versioned<ArrivalEntry>>,
    pub schedules: OrdMap<tidewater_api::ArchiveId, Versioned<ScheduleEntry>>,
    pub machines: Machines,
    pub rules: Rules,
    pub log: Log,
    pub rollouts: Shared<Rollouts>,
    pub index: Index,
    /// Set once an entry has been met that this version must not use. The controller then stops.
    pub incompatible: Option<Incompatible>,
}

/// Sets of disks and moves that would otherwise take a scan to find.
#[derive(Clone, Debug, Default)]
pub struct Index {
    by_host: HashMap<HostName, OrdSet<DiskId>>,
    pub hosts: Shared<super::hosts::Hosts>,
    by_generation: HashMap<u64, OrdSet<DiskId>>,
    by_vm: OrdMap<String, OrdSet<DiskId>>,
    pub loads: super::loads::Loads,
    /// Disks whose first owner has yet to claim them.
    pub uninitialized: OrdSet<DiskId>,
    /// Disks with a copy that may be using an imported file in place.
    pub in_place: OrdSet<DiskId>,
    /// Deleted disks of which some copy is left.
    pub deleted: OrdSet<DiskId>,
    /// Disks with a move, queued or under way.
    pub moving: OrdSet<DiskId>,
    /// Those whose moves have a stream, because they are admitted or are promotions.
    pub streaming: OrdSet<DiskId>,
    /// Disks with a copy that a verification found to differ.
    pub differing: OrdSet<DiskId>,
    /// Disks whose names end with their ids, as they do when another disk has had the same name.
    pub renamed: OrdSet<DiskId>,
    /// Disks with a standby.
    pub protected: OrdSet<DiskId>,
    /// Disks that have not been deleted.
    pub live: OrdSet<DiskId>,
    /// Disks whose standby is excused.
    pub excused: OrdSet<DiskId>,
    /// Disks of the VMs that are protected as a unit.
    pub in_units: OrdSet<DiskId>,
    /// Disks whose standby is being replaced by one on another host, or has been and is still awaited.
    pub rehoming: OrdSet<DiskId>,
    /// Disks with a replica on a host that still has a former owner.
    pub reusing: OrdSet<DiskId>,
    /// Disks with a retired copy that is to expire, and is not discarded yet.
    pub retaining: OrdSet<DiskId>,
    /// Disks, deleted ones included, with a copy that only an operator may discard.
    pub keeping: OrdSet<DiskId>,
    /// Disks whose records are provisional, or whose owners have been written off. A deleted record that is
    /// provisional is among them, because its owner's copy is not released until a roll call has confirmed it.
    pub ownerless: OrdSet<DiskId>,
    /// Disks whose reverts keep guests out.
    pub reverting: OrdSet<DiskId>,
    /// Each host's last arrival, the oldest first.
    pub arrivals: OrdSet<(u64, HostName)>,
    /// The hosts that have arrived, and are not registered.
    pub unregistered: OrdSet<HostName>,
    /// Every request's result, the oldest first.
    pub results: OrdSet<(Timestamp, uuid::Uuid)>,
    /// Every move, in the order in which they started.
    pub history: OrdSet<(Timestamp, MoveId)>,
    /// For each intent, all its moves.
    pub moves_of: HashMap<String, OrdSet<MoveId>>,
    /// For each intent, each disk's latest move.
    pub evacuated: HashMap<String, OrdMap<DiskId, (Timestamp, MoveId)>>,
    /// For each disk, the intents under which `evacuated` lists it.
    pub moved_by: HashMap<DiskId, OrdSet<String>>,
}

/// A change to the catalog that the leader's soft state or a waiting agent has to learn of.
/// `before` is the entry's previous value.
#[derive(Debug)]
pub enum CatalogChange {
    Disk {
        id: DiskId,
        before: Option<Box<DiskRecord>>,
    },
    Host {
        name: HostName,
        before: Option<Box<HostEntry>>,
    },
    Machine {
        vm: String,
        before: Option<Box<VmEntry>>,
    },
    MoveEnded(MoveId),
    Intent {
        id: String,
        before: Option<Box<Intent>>,
    },
    Homes {
        intent: String,
    },
    Rollout(RolloutChange),
    Racks,
    /// An operator has given this order.
    Order(Box<tidewater_api::Event>),
    Revocations,
    Generation,
}

/// The error of a key or a value that cannot be decoded.
type DecodeError = Box<dyn std::error::Error>;

/// A key's new value, or `None` if the key was deleted. `id` is the part after the prefix.
#[derive(Clone, Copy, Debug)]
pub struct KeyChange<'a> {
    key: &'a str,
    pub id: &'a str,
    value: Option<&'a [u8]>,
    version: Revision,
}

impl Catalog {
    /// Applies one key's new value, or its deletion, which was committed at revision `at`.
    pub fn apply(
        &mut self,
        key: &str,
        value: Option<&[u8]>,
        at: Revision,
    ) -> Option<CatalogChange> {
        self.try_apply(key, value, at).unwrap_or_else(|error| {
            match error.downcast_ref() {
                Some(compatibility::DecodeError::Incompatible(why)) => {
                    self.incompatible.get_or_insert_with(|| why.clone());
                }
                _ => tracing::error!(key, %error, "ignoring an entry that cannot be read"),
            }
            None
        })
    }

    fn try_apply(
        &mut self,
        key: &str,
        value: Option<&[u8]>,
        version: Revision,
    ) -> Result<Option<CatalogChange>, DecodeError> {
        let (prefix, id) = key.split_once('/').unwrap_or((key, ""));
        let change = KeyChange {
            key,
            id,
            value,
            version,
        };
        match prefix {
            HEAD => self.revision = version,
            DiskRecord::PREFIX => {
                return Ok(Some(self.set_disk(id.parse()?, decode(change)?)));
            }
            MoveEntry::PREFIX => return Ok(self.set_move(id.parse()?, decode(change)?)),
            HostEntry::PREFIX => {
                let name: HostName = id.parse()?;
                let before = self.hosts.set(name.clone(), decode(change)?);
                let before = before.map(|it| Box::new(it.value));
                let rack = self.hosts.get(&name).map(|it| &it.registration.rack);
                if self.index.hosts.rack_of(&name) != rack.map(String::as_str) {
                    self.index.hosts.set(&name, rack);
                }
                self.index_registration(&name);
                return Ok(Some(CatalogChange::Host { name, before }));
            }
            Intent::PREFIX => return Ok(Some(self.set_intent(id, decode(change)?, false))),
            EvacuationEntry::PREFIX => {
                let entry = decode::<EvacuationEntry>(change)?;
                let (intent, homes) = entry.map(|it| it.value.split()).unzip();
                self.homes.set(id, homes.flatten());
                let intent = intent.map(|value| Versioned { value, version });
                return Ok(Some(self.set_intent(id, intent, true)));
            }
            HomesEntry::PREFIX => {
                self.homes.set(id, decode(change)?.map(|it| it.value));
                let intent = homes::intent_of(id).to_owned();
                return Ok(Some(CatalogChange::Homes { intent }));
            }
            VmEntry::PREFIX => {
                let before = self.machines.set(id, decode(change)?).map(Box::new);
                let vm = id.to_owned();
                return Ok(Some(CatalogChange::Machine { vm, before }));
            }
            RackEntry::PREFIX => {
                set(&mut self.racks, change)?;
                return Ok(Some(CatalogChange::Racks));
            }
            Revocation::PREFIX => {
                set(&mut self.revocations, change)?;
                return Ok(Some(CatalogChange::Revocations));
            }
            Generation::PREFIX => {
                self.generation = decode(change)?;
                return Ok(Some(CatalogChange::Generation));
            }
            RulesEntry::PREFIX => {
                self.rules.set(id, decode(change)?);
            }
            OrderEntry::PREFIX => {
                let event = decode::<OrderEntry>(change)?.map(|entry| entry.value.0);
                (self.log).set(|log| &mut log.orders, id, Vec::from_iter(event.clone()));
                return Ok(event.map(|event| CatalogChange::Order(Box::new(event))));
            }
            EventsEntry::PREFIX => {
                let events = decode::<EventsEntry>(change)?.map(|entry| entry.value.0);
                (self.log).set(|log| &mut log.batches, id, events.unwrap_or_default());
            }
            ScheduleEntry::PREFIX => {
                set(&mut self.schedules, change)?;
            }
            GroupEntry::PREFIX => {
                set(&mut self.rules.groups, change)?;
            }
            Waiver::PREFIX => {
                set(&mut self.waivers, change)?;
            }
            ArrivalEntry::PREFIX => {
                let host: HostName = id.parse()?;
                if let Some(before) = set(&mut self.arrivals, change)? {
                    self.index.arrivals.remove(&(before.0, host.clone()));
                }
                self.index_registration(&host);
                let after = self.arrivals.get(&host).map(|after| (after.0, host));
                self.index.arrivals.extend(after);
            }
            FailoverEntry::PREFIX => {
                set(&mut self.failovers, change)?;
            }
            ScrubEntry::PREFIX => {
                set(&mut self.scrubs, change)?;
            }
            NameEntry::PREFIX => {
                set(&mut self.names, change)?;
            }
            Tombstone::PREFIX => {
                set(&mut self.tombstones, change)?;
            }
            LostStandby::PREFIX => {
                set(&mut self.lost_standbys, change)?;
            }
            HighWaterMarksEntry::PREFIX => {
                (self.stored_high_water_marks).set(id.parse()?, decode(change)?);
            }
            RequestEntry::PREFIX => {
                let id = id.parse()?;
                if let Some(before) = set(&mut self.requests, change)? {
                    self.index.results.remove(&(before.at, id));
                }
                (self.index.results).extend(self.requests.get(&id).map(|it| (it.at, id)));
            }
            _ => {
                return Ok(self
                    .rollouts
                    .apply(prefix, change)?
                    .map(CatalogChange::Rollout));
            }
        }
        Ok(None)
    }

    fn index_registration(&mut self, host: &HostName) {
        match self.arrivals.contains_key(host) && !self.hosts.contains_key(host) {
            true => self.index.unregistered.insert(host.clone()),
            false => self.index.unregistered.remove(host),
        };
    }

    /// The highest id below `limit` that a disk has, or has had until it was deleted.
    pub fn highest_disk_id(&self, limit: DiskId) -> Option<DiskId> {
        let recorded =
            (self.index.by_generation.values()).filter_map(|ids| ids.range(..limit).next_back());
        let deleted = self.tombstones.range(..limit).next_back().map(|(id, _)| id);
        recorded.chain(deleted).max().copied()
    }

    fn set_intent(
        &mut self,
        id: &str,
        after: Option<Versioned<Intent>>,
        is_old_form: bool,
    ) -> CatalogChange {
        let before = self.intents.set(id, after, is_old_form).map(Box::new);
        let id = id.to_owned();
        CatalogChange::Intent { id, before }
    }

    fn set_disk(&mut self, id: DiskId, after: Option<Versioned<DiskRecord>>) -> CatalogChange {
        let before = self.disks.remove(&id).map(|stored| Box::new(stored.value));
        if let Some(before) = &before {
            self.index.enter(before, false);
        }
        if let Some(after) = after {
            self.index.enter(&after, true);
            self.disks.insert(id, after);
        }
        CatalogChange::Disk { id, before }
    }

    fn set_move(
        &mut self,
        id: MoveId,
        after: Option<Versioned<MoveEntry>>,
    ) -> Option<CatalogChange> {
        let before = self.moves.remove(&id);
        self.log.set_move(id, before.as_deref(), after.as_deref());
        if let Some(before) = &before {
            self.index.history.remove(&(before.started_at, id));
            if let Some(evacuation) = before.job.evacuation.as_ref().filter(|_| after.is_none()) {
                let moves = self.index.evacuated.entry(evacuation.clone()).or_default();
                if moves
                    .get(&before.disk)
                    .is_some_and(|(_, latest)| *latest == id)
                {
                    moves.remove(&before.disk);
                    enter_under(
                        &mut self.index.moved_by,
                        &before.disk,
                        evacuation.clone(),
                        false,
                    );
                }
                if moves.is_empty() {
                    self.index.evacuated.remove(evacuation);
                }
                let all = self.index.moves_of.entry(evacuation.clone()).or_default();
                all.remove(&id);
                if all.is_empty() {
                    self.index.moves_of.remove(evacuation);
                }
            }
        }
        let after = after?;
        let place = (after.started_at, id);
        self.index.history.insert(place);
        if let Some(evacuation) = &after.job.evacuation {
            let of_evacuation = self.index.evacuated.entry(evacuation.clone()).or_default();
            let latest = of_evacuation.entry(after.disk).or_insert(place);
            *latest = place.max(*latest);
            enter_under(
                &mut self.index.moved_by,
                &after.disk,
                evacuation.clone(),
                true,
            );
            (self.index.moves_of.entry(evacuation.clone()).or_default()).insert(id);
        }
        let ended_now = after.ending.is_some() && before.is_none_or(|entry| entry.ending.is_none());
        self.moves.insert(id, after);
        ended_now.then_some(CatalogChange::MoveEnded(id))
    }

    /// The generation and the revision that the catalog has reached.
    pub fn mark(&self) -> RegistryMark {
        let generation = self
            .generation
            .as_ref()
            .map_or(0, |generation| generation.number);
        RegistryMark {
            generation,
            revision: self.revision.0,
        }
    }

    /// The cluster's version, or 0 before the registry has been loaded.
    pub fn cluster_version(&self) -> Version {
        let generation = self.generation.as_ref();
        generation.map_or_else(Version::default, |it| it.cluster_version)
    }

    /// Whether the stored result of a request may have been lost since its first try, which was
    /// sent when the registry was at `first_mark`. Without that mark, any cold start may have lost it.
    pub fn may_have_lost_results(&self, first_mark: Option<RegistryMark>) -> bool {
        let now = self.mark();
        match first_mark {
            Some(first) => first.generation != now.generation || first.revision > now.revision,
            None => self
                .generation
                .as_ref()
                .is_none_or(|generation| generation.is_restart),
        }
    }

    /// Like [`Self::may_have_lost_results`], but also if the result may have been deleted as too old.
    /// Without a mark, the first try may be as old as the registry.
    pub fn may_lack_result(&self, first_mark: Option<RegistryMark>) -> bool {
        self.may_have_lost_results(first_mark)
            || first_mark.map_or(0, |first| first.revision) < self.results_expired_through()
    }

    /// The last revision of this generation whose request's result may have been deleted.
    pub fn results_expired_through(&self) -> u64 {
        let entry = self.requests.get(&RequestEntry::EXPIRY);
        let stored = entry.and_then(|entry| entry.result.clone().ok());
        let mark = stored.and_then(|it| serde_json::from_value::<RegistryMark>(it).ok());
        mark.filter(|mark| mark.generation == self.mark().generation)
            .map_or(0, |mark| mark.revision)
    }

    /// The record of the disk that has this name now.
    pub fn named(&self, name: &DiskName) -> Option<&Versioned<DiskRecord>> {
        self.disks.get(&self.names.get(name)?.0)
    }

    pub fn records<'a>(
        &'a self,
        ids: impl IntoIterator<Item = &'a DiskId>,
    ) -> impl Iterator<Item = &'a Versioned<DiskRecord>> {
        ids.into_iter().filter_map(|id| self.disks.get(id))
    }

    /// Every record that names a copy on `host`, or is attached to it.
    pub fn on_host(&self, host: &HostName) -> impl Iterator<Item = &Versioned<DiskRecord>> {
        self.records(self.index.by_host.get(host).into_iter().flatten())
    }

    /// The owners, standbys and incoming copies on `host`.
    pub fn live_copies_on(&self, host: &HostName) -> impl Iterator<Item = (&CopyLocation, Role)> {
        let copies = self.on_host(host).flat_map(|record| record.copies());
        copies.filter(move |(location, role)| {
            location.host == *host && !matches!(role, Role::Retired | Role::Discarded)
        })
    }

    /// How many records [`Catalog::on_host`] yields.
    pub fn count_on(&self, host: &HostName) -> usize {
        self.index.by_host.get(host).map_or(0, OrdSet::len)
    }

    pub fn of_vm(&self, vm: &str) -> impl Iterator<Item = &Versioned<DiskRecord>> + use<'_> {
        self.records(self.index.by_vm.get(vm).into_iter().flatten())
    }

    /// The labels in `range` that some disk has, in order.
    pub fn vm_names(&self, range: impl RangeBounds<String>) -> impl Iterator<Item = &String> {
        self.index.by_vm.range(range).map(|(vm, _)| vm)
    }

    pub fn rack_of(&self, host: &HostName) -> Option<&str> {
        self.index.hosts.rack_of(host)
    }

    /// Whether the hosts are in more than one rack.
    pub fn has_several_racks(&self) -> bool {
        self.index.hosts.rack_count() > 1
    }

    /// When the latest move that `evacuation` made of `disk` was started.
    pub(crate) fn latest_start(&self, evacuation: &str, disk: DiskId) -> Option<Timestamp> {
        Some(self.index.evacuated.get(evacuation)?.get(&disk)?.0)
    }

    /// The peer address of every host that has a copy or an attachment in `records`, or is the
    /// destination of a queued move.
    pub fn peers<'a>(
        &self,
        records: impl IntoIterator<Item = &'a DiskRecord>,
    ) -> BTreeMap<HostName, String> {
        let hosts = records.into_iter().flat_map(|record| {
            let queued = record.moving.iter().map(|job| &job.to.host);
            record.hosts().chain(queued)
        });
        let address = |host| Some(self.hosts.get(host)?.registration.peer_address.clone());
        // One host is named by every record in its own orders.
        std::collections::HashSet::<_>::from_iter(hosts)
            .into_iter()
            .filter_map(|host| Some((host.clone(), address(host)?)))
            .collect()
    }

    /// The latest move that the intent `id` has made of `disk`.
    pub fn latest_move(&self, id: &str, disk: DiskId) -> Option<&MoveEntry> {
        Some(
            self.moves
                .get(&self.index.evacuated.get(id)?.get(&disk)?.1)?,
        )
    }

    /// The [`Catalog::latest_move`], if it has handed the disk over.
    pub fn completed_move(&self, id: &str, disk: DiskId) -> Option<&MoveEntry> {
        let latest = self.latest_move(id, disk)?;
        (latest.ending.as_ref()?.state == MoveState::Completed).then_some(latest)
    }

    /// The disk that is being made from `copy` right now.
    pub fn recovery_from(&self, copy: CopyId) -> Option<&Versioned<DiskRecord>> {
        self.records(&self.index.uninitialized)
            .find(|record| matches!(record.origin, Origin::Recovery { from } | Origin::CommonPoint { from, .. } if from == copy))
    }

    /// Whether a roll call has settled `record` in the present generation. Until then the record may
    /// have been rolled back.
    pub fn is_settled(&self, record: &DiskRecord) -> bool {
        record.generation == self.mark().generation
    }

    /// The disks whose records are not settled.
    pub fn unsettled(&self) -> impl Iterator<Item = &DiskId> {
        let generations = self.index.by_generation.iter();
        let earlier = generations.filter(|(number, _)| **number != self.mark().generation);
        earlier.flat_map(|(_, disks)| disks)
    }

    /// Whether an operator has removed `host`, and it has not reported since.
    pub fn is_removed(&self, host: &HostName) -> bool {
        (self.waivers.get(host)).is_some_and(|waiver| waiver.value != Waiver::UntilHeard)
    }

    /// The tenure that ended when `host` was removed, if it has not reported since.
    pub fn removed_tenure(&self, host: &HostName) -> Option<u64> {
        match self.waivers.get(host)?.value {
            Waiver::RemovedWithTenure(tenure) => Some(tenure),
            Waiver::RemovedAt { tenure, .. } => tenure,
            Waiver::UntilHeard | Waiver::Removed => None,
        }
    }
}

impl Index {
    /// Enters `record` in every index that it belongs in, or takes it out of them.
    fn enter(&mut self, record: &DiskRecord, present: bool) {
        self.loads.enter(record, present);
        for host in record.hosts() {
            enter_under(&mut self.by_host, host, record.id, present);
        }
        enter_under(
            &mut self.by_generation,
            &record.generation,
            record.id,
            present,
        );
        if let Some(vm) = record.vm.as_ref().filter(|_| !record.deleted) {
            let disks = self.by_vm.entry(vm.clone()).or_default();
            if present {
                disks.insert(record.id);
            } else if disks.remove(&record.id).is_some() && disks.is_empty() {
                self.by_vm.remove(vm);
            }
        }
        let sets = [
            (
                &mut self.uninitialized,
                record.epoch == Epoch::UNINITIALIZED && !record.deleted,
            ),
            (&mut self.deleted, record.deleted),
            (
                &mut self.in_place,
                matches!(record.origin, Origin::Import { .. }),
            ),
            (&mut self.moving, record.moving.is_some()),
            (
                &mut self.streaming,
                (record.moving.iter()).any(|job| job.admitted || record.is_promotion(job)),
            ),
            (&mut self.differing, !record.differences.is_empty()),
            (&mut self.renamed, !record.deleted && is_renamed(record)),
            (&mut self.protected, record.standby.is_some()),
            (&mut self.live, !record.deleted),
            (&mut self.excused, record.has_excused_standby()),
            (&mut self.in_units, !record.protected_with.is_empty()),
            (
                &mut self.rehoming,
                record.standby_locations().count() > 1 || record.awaited_copies().next().is_some(),
            ),
            (
                &mut self.reusing,
                (record.retired.iter().filter(|old| old.owned.is_some())).any(|old| {
                    record
                        .replica_locations()
                        .any(|at| at.host == old.location.host)
                }),
            ),
            (
                &mut self.retaining,
                record.retired.iter().any(Retired::is_expendable),
            ),
            (
                &mut self.ownerless,
                record.provisional.is_some() || (!record.deleted && record.is_written_off()),
            ),
            (
                &mut self.reverting,
                record.attachments.reverting().is_some(),
            ),
            (&mut self.keeping, record.kept_copies().next().is_some()),
        ];
        for (set, belongs) in sets {
            // Even a removal that finds nothing would copy nodes that a view shares.
            if belongs && present {
                set.insert(record.id);
            } else if belongs {
                set.remove(&record.id);
            }
        }
    }
}

/// Adds `id` to the set under `key`, or removes it. A set that becomes empty is dropped.
pub(super) fn enter_under<K: Clone + Eq + Hash, T: Clone + Ord>(
    index: &mut HashMap<K, OrdSet<T>>,
    key: &K,
    id: T,
    present: bool,
) {
    if present {
        index.entry(key.clone()).or_default().insert(id);
    } else if index
        .get_mut(key)
        .is_some_and(|ids| ids.remove(&id).is_some() && ids.is_empty())
    {
        index.remove(key);
    }
}

pub(crate) fn decode<T: Entry>(change: KeyChange) -> Result<Option<Versioned<T>>, DecodeError> {
    let KeyChange { key, version, .. } = change;
    let value = change.value.map(|json| compatibility::decode(key, json));
    Ok(value.transpose()?.map(|value| Versioned { value, version }))
}

/// Stores or deletes one entry of `table`, and returns its previous value.
fn set<K: Clone + Ord + FromStr<Err: std::error::Error + 'static>, T: Clone + Entry>(
    table: &mut OrdMap<K, Versioned<T>>,
    change: KeyChange,
) -> Result<Option<T>, DecodeError> {
    let before = match decode(change)? {
        Some(after) => table.insert(change.id.parse()?, after),
        None => table.remove(&change.id.parse::<K>()?),
    };
    Ok(before.map(|before| before.value))
}
