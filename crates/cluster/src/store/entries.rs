//! The types of the registry's entries. Each key is `PREFIX/ID`, and each prefix has one type of
//! JSON value.
//!
//! Registries outlive versions of the controller, so prefixes and field names must keep their
//! spelling, and a new field needs a default. CONTRIBUTING.md has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::Deref;

use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::{AgentKey, CopyReport, Registration, RolloutStop, Standing};
use tidewater_api::drives::DriveList;
use tidewater_api::libvirt::Definition;
use tidewater_api::{Problem, Revocation};
use tidewater_ownership::{
    CopyId, CopyLocation, DiskId, DiskName, DiskRecord, Epoch, HostName, Mode, Move, MoveId,
    MoveStats, Position,
};
use tidewater_registry::Revision;
use tidewater_transport::Role;
use tidewater_version::{Ignored, Version};

use super::evacuations::EvacuationEntry;
use super::homes::HomesEntry;
use super::hosts::PowerOffQuestion;
use super::intents::Intent;
use super::machines::VmEntry;
use super::rollouts::{Baseline, JourneyEntry, RolloutEntry, Roster, Sequence, Turn};

/// Every transaction writes this key. Its version is therefore the revision that a controller's
/// cache must reach in order to be current.
pub const HEAD: &str = "head";

/// A type of value in the registry, and the keys under which it is stored.
pub trait Entry: Serialize + DeserializeOwned + 'static {
    const PREFIX: &str;
    type Id: Display + ?Sized;

    fn key(id: &Self::Id) -> String {
        format!("{}/{id}", Self::PREFIX)
    }
}

macro_rules! entries {
    ($($prefix:literal / $id:ty => $value:ty,)+) => {$(
        impl Entry for $value {
            const PREFIX: &str = $prefix;
            type Id = $id;
        }
    )+};
}

entries! {
    "disk" / DiskId => DiskRecord,
    "name" / DiskName => NameEntry,
    "deleted" / DiskId => Tombstone,
    "lost-standby" / DiskId => LostStandby,
    "scrub" / DiskId => ScrubEntry,
    "move" / MoveId => MoveEntry,
    "evacuation" / str => EvacuationEntry,
    "failover" / HostName => super::FailoverEntry,
    "host" / HostName => HostEntry,
    "rack" / str => RackEntry,
    "witness" / HostName => HighWaterMarksEntry,
    "revoked" / str => Revocation,
    "request" / uuid::Uuid => RequestEntry,
    "generation" / str => Generation,
    "waiver" / HostName => Waiver,
    "vm" / str => VmEntry,
    "schedule" / tidewater_api::ArchiveId => super::ScheduleEntry,
    "rules" / str => super::RulesEntry,
    "group" / str => super::GroupEntry,
    "order" / str => super::OrderEntry,
    "events" / str => super::EventsEntry,
    // Definitions are large and seldom needed, so the catalog leaves them out.
    "definition" / str => Definition,
    "arrival" / HostName => ArrivalEntry,
    "intent" / str => Intent,
    "homes" / str => HomesEntry,
    "rollout" / str => RolloutEntry,
    "roster" / str => Roster,
    // The id is `ROLLOUT/HOST`.
    "turn" / str => Turn,
    // The id is `ROLLOUT/GROUP`, with the group in JSON.
    "journey" / str => JourneyEntry,
    "rollouts" / str => Sequence,
}

/// An entry's value, with the revision that last wrote it. An update can expect that version.
#[derive(Clone, Debug)]
pub struct Versioned<T> {
    pub value: T,
    pub version: Revision,
}

impl<T> Deref for Versioned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// Maps a disk's name to its id, for as long as the disk is not deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NameEntry(pub DiskId);

/// Whether the disk is listed as `NAME.ID`, because another has had its name.
pub(super) fn is_renamed(record: &DiskRecord) -> bool {
    (record.name.as_str()).ends_with(&record.id.simple().to_string())
}

/// Takes the place of a deleted disk's record. A host that is rolled back can bring back a copy of
/// the disk, which would otherwise be taken for a disk that was made after the last backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub at: Timestamp,
    /// The disk's name. Without it, as when version 11 has deleted the disk, that may have been any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<DiskName>,
    /// The disk's last owner, and the first epoch that it held.
    pub last_owner: (CopyId, Epoch),
    /// See [`DiskRecord::was_deleted_in_doubt`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_in_doubt: bool,
    /// Version 9 has stored this, and nothing uses it any more.
    #[serde(default, skip_serializing)]
    pub next_mark: Ignored,
}

impl Tombstone {
    /// How long a deleted disk is remembered. A copy that a rollback brings back later than this is not
    /// known to belong to a deleted disk. Ninety days is a judgement.
    pub const KEPT_FOR: jiff::SignedDuration = jiff::SignedDuration::from_hours(90 * 24);

    pub fn of(record: &DiskRecord) -> Self {
        // A disk that was listed under its spare name has had another.
        let is_named = !is_renamed(record);
        let last_owner = (record.owner.copy, record.owner_since);
        Self {
            at: Timestamp::now(),
            name: is_named.then(|| record.name.clone()),
            last_owner,
            was_in_doubt: record.was_deleted_in_doubt,
            next_mark: Ignored,
        }
    }

    /// Stands for disks of which nothing is known, but that they may have existed until `at`.
    pub fn of_unknown(at: Timestamp) -> Self {
        Self {
            at,
            name: None,
            last_owner: (CopyId(0), Epoch::UNINITIALIZED),
            was_in_doubt: false,
            next_mark: Ignored,
        }
    }

    /// Whether the deletion was meant for `copy`. It was not if that copy had taken the disk over, or had been kept,
    /// without the knowledge of a restored registry.
    pub fn covers(&self, copy: &CopyReport) -> bool {
        let won = copy.epochs.won;
        let (owner, since) = self.last_owner;
        let is_older = won == Epoch::UNINITIALIZED || won < since;
        let was_overlooked = self.was_in_doubt && copy.furthest > Default::default();
        copy.copy == owner || (copy.kept.is_none() && is_older && !was_overlooked)
    }
}

/// Says that a disk lost its standby on `host` to a roll call, or when that host was removed. The
/// entry lasts until the disk gets another standby or is deleted, or until an operator says that the disk needs none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostStandby {
    pub host: HostName,
    /// The mode that the standby had. If that is not known, only an operator adds a new standby.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mode: Option<Mode>,
}

impl LostStandby {
    /// Describes the standby on `host` that `record` is about to lose.
    pub fn new(host: &HostName, record: &DiskRecord) -> Self {
        let mode = record.standby.as_ref().map(|standby| standby.mode);
        Self {
            host: host.clone(),
            mode,
        }
    }
}

/// How far the scrubbing of one disk has got.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ScrubEntry {
    /// The block at which the present pass goes on, if one is under way.
    pub resume_at: Option<u64>,
    /// When a pass last reached the end of the disk.
    pub finished_at: Option<Timestamp>,
}

/// The history of one move. It is written together with the disk's record when the move starts, and
/// again when it ends. In between, `job` is out of date, and the record has the current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveEntry {
    pub disk: DiskId,
    pub name: DiskName,
    pub vm: Option<String>,
    pub from: HostName,
    pub job: Move,
    pub started_at: Timestamp,
    pub ending: Option<Ending>,
}

impl MoveEntry {
    pub fn new(record: &DiskRecord, job: Move, ending: Option<Ending>) -> Self {
        Self {
            disk: record.id,
            name: record.name.clone(),
            vm: record.vm.clone(),
            from: record.owner.host.clone(),
            job,
            started_at: Timestamp::now(),
            ending,
        }
    }
}

/// How and when a move ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    pub state: tidewater_api::MoveState,
    pub error: Option<String>,
    pub move_stats: MoveStats,
    /// Whether `move_stats` may be shown. Until then it lacks the source's last report of a completed move.
    pub are_stats_final: bool,
    /// Whether the leader ended the move before its source had reported what it had sent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unheard: bool,
    /// Whether the move gave way to something else, and was not aborted for its disk to stay.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withdrawn: bool,
    pub at: Timestamp,
}

/// A registered host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostEntry {
    pub registration: Registration,
    /// The version that the agent last reported.
    pub protocol_version: Version,
    /// Whether the host has any [`crate::store::Hold`].
    pub cordoned: bool,
    /// Whether a patch's hold is its only one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cordoned_for_patch: bool,
    /// Whether an operator has said that the patch for which it is held no longer runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_patch_over: bool,
    /// What the host had before the patch for which it is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before_patch: Option<Baseline>,
    /// The drives that take no new copies, although the host does.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cordoned_drives: BTreeSet<tidewater_ownership::DriveId>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: tidewater_api::Labels,
    /// The last question to which it was called safe to power off, if it runs a controller or a member of etcd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub called_safe: Option<PowerOffQuestion>,
    /// Whether the host had a guest when it was last heard. It is noted only if [`HostEntry::notes_guests`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_guests: bool,
    /// Every drive that any registration has listed, and those that operators have retired. It outlasts
    /// an agent that has forgotten its drives.
    #[serde(default, skip_serializing_if = "DriveList::is_empty")]
    pub drives: DriveList,
    /// Whether a libvirt service has ever reported from the host. If so, its silence does not show that
    /// no domain runs there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_libvirt: bool,
    /// Whether the bridge last listed the host as one of Nova's. If so, servers may run there that have no disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_nova: bool,
    /// Set once this registry has taken in every disk that the host had, which for a new host is at
    /// once. Until then the host may own disks whose proofs were lost with an earlier registry's key,
    /// so its word that it owns a disk which the registry lacks is believed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_proofs: bool,
    /// The id of the registered agent's data directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<u64>,
    /// The [`tidewater_api::agent::AgentId::machine`] of the registered agent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<u64>,
    /// Its [`tidewater_api::agent::AgentId::cards`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cards: BTreeSet<u64>,
    /// The [`tidewater_api::agent::AgentId::boot`] in which this entry was last registered, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot: Option<u64>,
    /// See [`HostEntry::lock_of`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock: Option<u64>,
    /// Whether the registered directory has won an epoch of any disk, and so may hold the only copy of a write.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_owned: bool,
    /// The ids of the directories that had the name before it, the latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_directories: Vec<u64>,
    /// The [`tidewater_api::agent::Standing::tenure`] of the registered directory. It is `None` for one that had
    /// the name before version 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenure: Option<u64>,
}

impl HostEntry {
    /// What is stored of the [`tidewater_api::agent::AgentId::lock`] in `report`. Only an agent without a network card needs
    /// that to keep its name at a new address. Storing it costs a write after each reboot.
    pub fn lock_of(report: &tidewater_api::agent::Report) -> Option<u64> {
        report.agent.as_ref().filter(|it| it.cards.is_empty())?.lock
    }

    /// What `former_directories` becomes when `directory` is registered.
    pub fn directories_before(&self, directory: Option<u64>) -> Vec<u64> {
        /// A host can make up any number of ids.
        const KEPT_MAX: usize = 16;
        let known = self.directory.iter().chain(&self.former_directories);
        let others = known.copied().filter(|id| Some(*id) != directory);
        others.take(KEPT_MAX).collect()
    }

    /// Whether anything depends on the host's guests once it is down. They show that a cordoned host was not
    /// powered off on purpose, and that a directory which has owned no disk still needs its name.
    pub fn notes_guests(&self) -> bool {
        self.cordoned || (self.directory.is_some() && !self.has_owned)
    }

    /// Whether a call with this `key` is from the registered agent. A call without a key is not checked.
    pub fn admits(&self, key: Option<&AgentKey>) -> bool {
        key.is_none_or(|key| key.is_of(self.directory, self.machine, &self.registration))
    }
}

/// The cap on what a rack's hosts together may send to other racks. A rack without a cap has no
/// entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RackEntry {
    pub uplink_bytes_per_second: u64,
}

/// The highest positions at which one host's copies have been seen. A copy that later reports a
/// lower position has been rolled back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMarksEntry(pub BTreeMap<CopyId, Position>);

/// The result of an operator's request, stored under the request's id in the transaction that made
/// the change. A retry gets this result, instead of making the change again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestEntry {
    pub at: Timestamp,
    pub result: Result<serde_json::Value, Problem>,
    /// Which request this is the result of. A cluster at version 9 does not store that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
}

impl RequestEntry {
    /// The id of an entry that belongs to no request. Its result is the registry's mark up to which results
    /// may have been deleted. The number is arbitrary.
    pub const EXPIRY: uuid::Uuid = uuid::Uuid::from_u128(0x6578_7069_7279_0000_0000_0000_0000_0000);
}

/// A period in which the registry cannot have gone backwards. Each cold start begins a new one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Generation {
    /// The version of the entries' formats, which every daemon understands. A new registry starts
    /// with its first controller's, and only `tidewater upgrade finish` raises it.
    #[serde(rename = "format")]
    pub cluster_version: Version,
    /// Rises from one generation to the next. It is usually the Unix time at which this one began,
    /// in milliseconds.
    pub number: u64,
    /// The run of the store in which the generation began.
    pub identity: String,
    /// Whether the registry has had an earlier generation.
    #[serde(default)]
    pub is_restart: bool,
    /// The key of [`Generation::proof`], which all generations of a registry share.
    #[serde(default)]
    pub secret: [uuid::Uuid; 2],
}

impl Generation {
    /// The id of the only generation entry.
    pub const ID: &str = "current";

    /// The proof for the owner of `record`, which has just won `epoch`. It leaves out a name that
    /// a restore has given the disk, because the disk's copies go on reporting their first.
    pub fn grant(&self, record: &DiskRecord, epoch: Epoch) -> u64 {
        let name = (!is_renamed(record)).then_some(&record.name);
        self.proof(record.id, name, &record.owner, epoch)
    }

    /// The proof that this registry gave `epoch` of `disk` to the copy at `owner`. It needs no
    /// stored state, so it can be checked after the registry has forgotten that epoch. With a
    /// `name`, it also proves that the disk had that name.
    pub fn proof(
        &self,
        disk: DiskId,
        name: Option<&DiskName>,
        owner: &CopyLocation,
        epoch: Epoch,
    ) -> u64 {
        let [first, second] = self.secret;
        let name = name.map_or_else(String::new, |name| format!(" {name}"));
        let grant = format!(
            "{first} {second} {disk} {} {} {epoch}{name}",
            owner.host, owner.copy
        );
        short_hash(&grant)
    }

    /// The standing of the data `directory` that has had the name of `host` since `tenure`.
    pub fn standing(
        &self,
        host: &HostName,
        directory: u64,
        tenure: u64,
        cluster_version: Version,
    ) -> Standing {
        let [first, second] = self.secret;
        let facts = format!("{host} {directory} {tenure} {cluster_version}");
        Standing {
            cluster_version,
            tenure,
            proof: short_hash(&format!("{first} {second} standing {facts}")),
            last_stop: None,
        }
    }

    /// The stop of a rollout that has this `number`, with its proof.
    pub fn rollout_stop(&self, number: u64) -> RolloutStop {
        let [first, second] = self.secret;
        let proof = short_hash(&format!("{first} {second} stop {number}"));
        RolloutStop { number, proof }
    }

    /// The proof that this registry has stored `revocation`.
    pub fn proof_of_revocation(&self, revocation: &Revocation) -> u64 {
        let [first, second] = self.secret;
        let Revocation {
            role,
            name,
            at_unix_seconds,
            serials,
            series,
            admitted,
            proof: _,
        } = revocation;
        let facts = match series.is_none() && admitted.is_empty() {
            true => serde_json::json!([role, name, at_unix_seconds, serials]),
            false => serde_json::json!([role, name, at_unix_seconds, serials, series, admitted]),
        };
        short_hash(&format!("{first} {second} revocation {facts}"))
    }

    /// The proof that this registry stored the arrival of `host` under this `number`.
    pub fn proof_of_arrival(&self, host: &HostName, number: u64) -> u64 {
        let [first, second] = self.secret;
        short_hash(&format!("{first} {second} arrival {host} {number}"))
    }

    /// The proof that this registry had `disk` as deleted in that `generation`.
    pub fn proof_of_deletion(&self, disk: DiskId, generation: u64) -> u64 {
        let [first, second] = self.secret;
        short_hash(&format!("{first} {second} deletion {disk} {generation}"))
    }

    /// The proof that this registry made the copy at `location` a replica of `disk`.
    pub fn proof_of_replica(&self, disk: DiskId, location: &CopyLocation) -> u64 {
        let ([first, second], CopyLocation { host, copy }) = (self.secret, location);
        short_hash(&format!("{first} {second} replica {disk} {host} {copy}"))
    }
}

/// The id of a revocation in the registry. A host's id is its bare name, as it was when only hosts
/// could be revoked. No host's name has a colon, so the two forms cannot collide.
pub fn revocation_id(role: Role, name: &str) -> String {
    match role {
        Role::Host if name.parse::<HostName>().is_ok() => name.to_owned(),
        _ => format!("{role}:{name}"),
    }
}

/// What the keys of the controllers' [`Revocation`]s begin with.
pub fn revoked_controllers_prefix() -> String {
    Revocation::key(&revocation_id(Role::Controller, ""))
}

fn short_hash(text: &str) -> u64 {
    let hash = blake3::hash(text.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The number of a host's last [`tidewater_api::agent::Arrival`]. It outlasts the host's removal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ArrivalEntry(pub u64);

/// Why no disk waits for a host. The entry is deleted when the host next reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiver {
    /// An operator has waived the host.
    UntilHeard,
    /// An operator has removed the host.
    Removed,
    /// Likewise, and the host's directory had this [`HostEntry::tenure`].
    RemovedWithTenure(u64),
    /// Likewise, at this time.
    RemovedAt {
        unix_seconds: u64,
        tenure: Option<u64>,
    },
}
