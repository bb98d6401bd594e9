//! The registry's entries about the machines of VMs, and the catalog's table of them.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{HashMap, OrdMap, OrdSet};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_api::libvirt::TaskId;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName, HostName, RunId};
use tidewater_version::Ignored;

use super::entries::Versioned;

/// What a server of Nova has as its [`VmEntry::uuid`]. No domain has this, so a libvirt service of any version
/// takes the server's domain for a namesake, and leaves it alone.
const NOVA: &str = "nova";

/// The machine of one VM, which is a libvirt domain or a server of OpenStack's Nova. A VM that is only a label has no entry.
///
/// The disks' attachments decide which guest may write. The entry only keeps outdated domains from starting,
/// and is corrected from the hosts' reports if the registry has been rolled back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VmEntry {
    /// Where the machine runs, or is defined while it is shut off.
    pub host: HostName,
    /// Whether it ran when its host last reported, or should have. A failover starts it only then.
    pub is_running: bool,
    pub memory_bytes: u64,
    pub autostart: bool,
    /// The digest of the definition that is stored under the same name.
    pub definition: Option<String>,
    /// Set when the machine arrives on a host, until its disks have been told to follow it.
    pub wants_disks: bool,
    pub migration: Option<Migration>,
    /// The task that defines and starts the machine on `host` after a failover.
    pub restart: Option<TaskId>,
    /// While there is a `restart`, the host on which the guest last ran, if that is certain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_ran_on: Option<HostName>,
    /// What a migration has left for `host` to finish.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settling: Option<Settling>,
    /// Why the latest migration failed, until one succeeds.
    pub failure: Option<Failure>,
    /// The latest evacuation that has migrated the machine.
    pub moved_by: Option<String>,
    /// The hosts that may still have a domain which has lost the disks, each with the task that removes
    /// that domain. Until then the VM may not start there.
    pub leftovers: BTreeMap<HostName, TaskId>,
    /// Whether the domain has gone from `host`, or has stopped using the disks. The VM then has no
    /// machine, and the entry only keeps its leftovers barred and its definition at hand.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_absent: bool,
    /// Version 9 has stored this, and nothing uses it any more.
    #[serde(default, skip_serializing)]
    pub found: Ignored,
    /// The latest `vm adopt`. One that has completed is forgotten when the machine next boots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adoption: Option<Adoption>,
    /// The domain's UUID, and the disks that it was last seen to use. They tell it from its namesakes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uuid: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub disks: BTreeSet<DiskId>,
    /// A disk that the definition names, but that lacks the guest's latest writes. Those are in other
    /// storage on `host`, so the machine must not be started anywhere else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bypassed: Option<DiskName>,
    /// Whether the guest runs with a disk on NBD, and no operator has vouched that it stays on that. libvirt can put
    /// such a guest on an overlay at any moment, and asks nobody first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unwatched: bool,
    /// Whether the guest was paused when its host last reported, or has been restored from saved memory since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_paused: bool,
}

/// The task that resumes a guest which a migration has left paused, and carries over its mark for autostart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settling {
    pub task: TaskId,
    /// Whether the mark is still owed.
    pub autostart: bool,
    /// Whether the guest was made to arrive paused, and may have yet to be resumed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resume: bool,
}

/// The taking over of the disks that the domain on `host` has in files or on block devices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub host: HostName,
    pub task: TaskId,
    /// The disk that was created to replace each target, such as `vda`.
    pub disks: BTreeMap<String, DiskId>,
    /// Those of the disks that the registry's definition has named. They may hold the guest's only data.
    /// The definition arrives some time after a switch, so any other disk may have been switched too.
    #[serde(default)]
    pub switched: BTreeSet<DiskId>,
    /// Whether an operator has cancelled the adoption. It goes on until the host has confirmed that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cancelled: bool,
    /// Once the adoption has ended, a warning that may be empty, or the reason why it failed.
    pub result: Option<Result<String, String>>,
}

/// A migration from the entry's host. It ends only once libvirt has been asked where the machine runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    pub to: HostName,
    pub stage: Stage,
    /// The random number from which the ids of the stages' tasks are made.
    pub id: TaskId,
    /// The evacuation that ordered the migration. There is none if an operator asked libvirt for it.
    pub evacuation: Option<String>,
    /// The part of the source's link that is set aside for the migration.
    pub bytes_per_second: Option<u64>,
    /// The disks that the destination's hook has attached.
    pub disks: Vec<DiskId>,
    /// The handover that each of those disks is to get. Version 9 has noted none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub successions: BTreeMap<DiskId, Succession>,
    /// Whether the domain was shut off when the destination's hook ran, so that only its definition moves.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_offline: bool,
    /// The hook's number for its request, so that a repeat of that makes no further successors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
    /// What libvirt on the source has said of the migration. Only a success is final.
    pub result: Option<Result<(), String>>,
    pub started_at: Timestamp,
    /// The incarnation of the destination's agent when its hook last ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent: Option<u64>,
    /// Whether the guest was running, is made to arrive paused, and is not known to have been resumed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_held: bool,
    /// Whether the guest was paused when the migration began, and so is not resumed if that fails.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_paused: bool,
}

/// Both sides of one disk's handover.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    /// The holder's run when the successor was made.
    pub from: Option<RunId>,
    pub to: AttachmentNumber,
}

/// The steps of a migration. One that an operator has begun lacks the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The source has been told to migrate the domain.
    Sending,
    /// The source waits for the migration's end, and says how its guest has fared.
    Watching,
    /// The destination waits until its domain runs or has gone.
    #[serde(alias = "Confirming")]
    Receiving,
}

/// The latest of a row of failed migrations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub to: HostName,
    pub reason: String,
    pub at: Timestamp,
    /// The evacuation that ordered those migrations, and how many of them have failed.
    pub evacuation: Option<String>,
    pub count: u32,
}

impl VmEntry {
    /// The entry of a machine that is shut off on `host`, and of which nothing else is known.
    pub fn on(host: &HostName) -> Self {
        Self {
            host: host.clone(),
            is_running: false,
            memory_bytes: 0,
            autostart: false,
            definition: None,
            wants_disks: false,
            migration: None,
            restart: None,
            last_ran_on: None,
            settling: None,
            failure: None,
            moved_by: None,
            leftovers: BTreeMap::new(),
            is_absent: false,
            found: Ignored,
            adoption: None,
            uuid: None,
            disks: BTreeSet::new(),
            bypassed: None,
            is_unwatched: false,
            may_be_paused: false,
        }
    }

    /// The entry of a server that Nova has just brought to `host`.
    pub fn of_nova(host: &HostName) -> Self {
        Self {
            uuid: Some(NOVA.to_owned()),
            wants_disks: true,
            ..Self::on(host)
        }
    }

    /// Whether Nova runs the machine, so that no libvirt service may be given a task for it.
    pub fn is_novas(&self) -> bool {
        self.uuid.as_deref() == Some(NOVA)
    }

    /// What [`VmEntry::failure`] becomes if `migration` fails.
    pub fn next_failure(&self, migration: &Migration, reason: &str) -> Failure {
        let earlier = (self.failure.as_ref()).filter(|it| it.evacuation == migration.evacuation);
        Failure {
            to: migration.to.clone(),
            reason: reason.to_owned(),
            at: Timestamp::now(),
            evacuation: migration.evacuation.clone(),
            count: earlier.map_or(1, |earlier| earlier.count.saturating_add(1)),
        }
    }

    /// The hosts whose orders depend on this entry.
    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        let destination = self.migration.iter().map(|migration| &migration.to);
        let own = Some(&self.host).filter(|_| !self.is_absent);
        (own.into_iter().chain(destination)).chain(self.leftovers.keys())
    }

    /// Whether the machine is being migrated or restarted.
    pub fn is_in_transit(&self) -> bool {
        self.migration.is_some() || self.restart.is_some()
    }

    /// Whether the machine is known not to use the disk `id`, whatever that disk's label is.
    pub fn is_without(&self, id: DiskId) -> bool {
        // A migration's hook has seen the running domain, which may lack a disk of the stored definition.
        if let Some(migration) = self.migration.as_ref().filter(|it| it.is_announced()) {
            return !migration.disks.contains(&id);
        }
        let adopted = self.adoption.iter().flat_map(|it| it.disks.values());
        let mut used = self.disks.iter().chain(adopted);
        !self.disks.is_empty() && used.all(|disk| *disk != id)
    }

    /// Whether the domain's stored definition has none of Tidewater's disks any more, as after an external
    /// snapshot. The service sends no such definition, so the one in the registry is out of date.
    pub fn has_left_its_disks(&self) -> bool {
        // An entry of an earlier version has neither field.
        self.uuid.is_some() && self.disks.is_empty()
    }

    /// The adoption that is under way.
    pub fn adopting(&self) -> Option<&Adoption> {
        self.adoption.as_ref().filter(|it| it.result.is_none())
    }

    /// Says why the stored definition must not be booted, if one of its disks is bypassed.
    pub fn bypass(&self) -> Option<String> {
        let disk = self.bypassed.as_ref()?;
        Some(format!(
            "a snapshot or a block copy has put its guest on other storage than {disk}, which lacks \
             the latest writes"
        ))
    }

    /// The memory that a host must have free in order to take the machine as it is now.
    pub fn memory_needed(&self) -> u64 {
        if self.is_running {
            self.memory_bytes
        } else {
            0
        }
    }
}

impl Migration {
    /// Whether libvirt on the source has said that the migration succeeded.
    pub fn is_confirmed(&self) -> bool {
        self.result == Some(Ok(()))
    }

    /// Whether the destination's hook has been told of the migration.
    pub(crate) fn is_announced(&self) -> bool {
        !self.disks.is_empty()
    }

    /// Whether the destination's hook has made successors for a guest that runs.
    pub fn is_live(&self) -> bool {
        self.is_announced() && !self.is_offline
    }

    /// The id of the task of `stage`.
    pub fn task(&self, stage: Stage) -> TaskId {
        self.id.wrapping_add(stage as u64)
    }
}

/// Every [`VmEntry`], with indexes.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    entries: OrdMap<String, Versioned<VmEntry>>,
    by_host: HashMap<HostName, OrdSet<String>>,
    /// The same for the few machines that are in transit, which each round looks up for every host.
    in_transit: HashMap<HostName, OrdSet<String>>,
    /// The machines for which the leader has a next step to take.
    busy: OrdSet<String>,
    /// How many of the machines are Nova's.
    novas: usize,
}

/// A VM's name, and the entry of its machine.
pub type NamedMachine<'a> = (&'a String, &'a Versioned<VmEntry>);

impl Machines {
    /// Stores or deletes the entry of `vm`, and returns its previous value.
    pub fn set(&mut self, vm: &str, after: Option<Versioned<VmEntry>>) -> Option<VmEntry> {
        let before = self.entries.remove(vm).map(|entry| entry.value);
        for host in before.iter().flat_map(VmEntry::hosts) {
            for index in [&mut self.by_host, &mut self.in_transit] {
                if (index.get_mut(host))
                    .is_some_and(|names| names.remove(vm).is_some() && names.is_empty())
                {
                    index.remove(host);
                }
            }
        }
        self.busy.remove(vm);
        self.novas -= usize::from(before.as_ref().is_some_and(VmEntry::is_novas));
        if let Some(after) = after {
            self.novas += usize::from(after.is_novas());
            for host in after.hosts() {
                let names = self.by_host.entry(host.clone()).or_default();
                names.insert(vm.to_owned());
                if after.is_in_transit() {
                    let names = self.in_transit.entry(host.clone()).or_default();
                    names.insert(vm.to_owned());
                }
            }
            if after.is_in_transit() || after.wants_disks || after.adopting().is_some() {
                self.busy.insert(vm.to_owned());
            }
            self.entries.insert(vm.to_owned(), after);
        }
        before
    }

    /// The entry of `vm`, if the VM has a machine.
    pub fn get(&self, vm: &str) -> Option<&Versioned<VmEntry>> {
        self.stored(vm).filter(|entry| !entry.is_absent)
    }

    /// The entry of `vm`, even if its domain is absent.
    pub fn stored(&self, vm: &str) -> Option<&Versioned<VmEntry>> {
        self.entries.get(vm)
    }

    pub fn named(&self, vm: &str) -> Option<NamedMachine<'_>> {
        (self.entries.get_key_value(vm)).filter(|(_, entry)| !entry.is_absent)
    }

    /// Every entry, including those whose domains are absent.
    pub fn all(&self) -> impl Iterator<Item = NamedMachine<'_>> {
        self.entries.iter()
    }

    /// The machines whose [`VmEntry::hosts`] include `host`.
    pub fn concerning(&self, host: &HostName) -> impl Iterator<Item = NamedMachine<'_>> + use<'_> {
        let names = self.by_host.get(host).into_iter().flatten();
        names.filter_map(|vm| self.entries.get_key_value(vm))
    }

    /// Those of [`Machines::concerning`] that the host's libvirt service looks after.
    pub fn of_libvirt(&self, host: &HostName) -> impl Iterator<Item = NamedMachine<'_>> + use<'_> {
        self.concerning(host).filter(|(_, it)| !it.is_novas())
    }

    /// Whether Nova runs any machine.
    pub(crate) fn has_novas(&self) -> bool {
        self.novas > 0
    }

    /// Those of [`Machines::concerning`] that are in transit.
    pub fn in_transit(&self, host: &HostName) -> impl Iterator<Item = NamedMachine<'_>> + use<'_> {
        let names = self.in_transit.get(host).into_iter().flatten();
        names.filter_map(|vm| self.entries.get_key_value(vm))
    }

    /// The machines that are in transit or being adopted, or whose disks have yet to be told to follow them.
    pub fn busy(&self) -> impl Iterator<Item = NamedMachine<'_>> {
        (self.busy.iter()).filter_map(|vm| self.entries.get_key_value(vm))
    }

    /// Whether the machine of `vm` is among the [`Machines::busy`].
    pub fn is_busy(&self, vm: &str) -> bool {
        self.busy.contains(vm)
    }

    /// Every migration under way, with its source.
    pub fn migrations(&self) -> impl Iterator<Item = (&HostName, &Migration)> {
        (self.busy()).filter_map(|(_, entry)| Some((&entry.host, entry.migration.as_ref()?)))
    }

    /// The bytes per second that are set aside for the migrations from `host`.
    pub fn share_of(&self, host: &HostName) -> u64 {
        let leaving = self.in_transit(host).filter(|(_, it)| it.host == *host);
        (leaving.filter_map(|(_, it)| it.migration.as_ref()?.bytes_per_second)).sum()
    }
}
