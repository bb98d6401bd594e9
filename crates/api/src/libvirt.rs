//! The protocol between a host's libvirt service, its libvirt hook, and the controllers.
//!
//! The service sends the leader a [`Report`] of the host's domains, and long-polls it for [`Orders`],
//! which list [`Task`]s. Both are complete, so a new leader or a restarted service needs no history.
//! The hook asks for [`Admission`] before libvirt starts a domain that has Tidewater's disks, and sends
//! a [`Handover`] once a guest's memory has passed from one hypervisor to the next.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName, HostName, Process, RunName};

use crate::Attachment;
use crate::agent::RegistryMark;

/// Identifies one task. It is random, so that a result is never taken for that of another task.
pub type TaskId = u64;

/// For each disk, the run that a guest's memory belongs to. It is kept in the running domain's metadata, and so
/// goes wherever libvirt takes that memory.
pub type Stamp = BTreeMap<DiskName, RunName>;

/// The output of [`Task::AwaitIdle`] for a domain that libvirt has ended because its migration succeeded.
pub const MIGRATED: &str = "migrated";
/// The output of [`Task::AwaitIdle`] for any other domain, whose guest may have run since a migration's switch.
pub const PAST_THE_SWITCH: &str = "past the switch";

/// The progress of a [`Task::Migrate`] that waits for the registry to learn that the domain is marked for autostart.
pub const MARKED: &str = "marked for autostart";
/// The same for a domain that is not.
pub const UNMARKED: &str = "not marked for autostart";

/// The progress of a [`Task::Migrate`] that waits for the registry to learn that the guest runs.
pub const RUNNING: &str = "the guest runs";
/// The same for a guest that an operator has paused. It is also the output if that happened during the migration.
pub const SUSPENDED: &str = "the guest is paused";
/// The output of a [`Task::Migrate`] that has resumed the guest at the destination.
pub const RESUMED: &str = "resumed";

/// The progress of a [`Task::Adopt`] begins with this while its copy comes no closer to its end.
pub const NOT_CATCHING_UP: &str = "the copy is not catching up";

/// What libvirt has on one host, and what the service has done.
///
/// The service lists the domains after it has noted `surveyed_after` and `tasks`. So `domains` shows
/// the effect of every task that is reported as done.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// A random number that is chosen each time the service starts.
    pub incarnation: u64,
    /// Rises whenever the rest of the report changes.
    pub number: u64,
    /// The mark of the latest orders that the service had before it listed the domains.
    pub surveyed_after: RegistryMark,
    /// How much memory the host's domains may have together.
    pub memory_bytes: u64,
    /// Whether disks are to move to this host when their VM has.
    pub disks_follow: bool,
    /// Every domain, including those that have none of Tidewater's disks.
    pub domains: BTreeMap<String, Domain>,
    /// The state of each task in the orders.
    pub tasks: BTreeMap<TaskId, TaskState>,
    /// Why libvirt cannot be asked. The domains are then out of date.
    pub problem: Option<String>,
    /// Why the service's settings cannot encrypt a migration, so that it refuses to migrate running guests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unencrypted: Option<String>,
    /// The disks that the definitions of the active domains use through vhost-user.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub on_vhost_user: Vec<DiskName>,
    /// The disks that lack their guests' latest writes, because a snapshot or a block
    /// copy has put an adopted guest on storage that its stored definition does not name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub bypassed: BTreeSet<DiskName>,
    /// The disks that lack those writes because the stored definition has them under an overlay.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub under_overlays: BTreeSet<DiskName>,
    /// Whether the service is stopping, and so sees no further change. Only a controller of version 10 reads this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_last: bool,
    /// The attachments that the active domains really have on NBD, whatever their definitions say. A service of
    /// version 9 names none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub on_nbd: BTreeSet<(DiskName, AttachmentNumber)>,
    /// How many logical processors the host has. A service of version 9 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processors: Option<u32>,
    /// How many vCPUs the host's domains may have together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vcpus: Option<u32>,
    /// What each of the [`Domain::prerequisites`] stands for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub prerequisites: BTreeMap<PrerequisiteId, Prerequisite>,
    /// Whether this host meets each of the [`Orders::questions`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub answers: BTreeMap<PrerequisiteId, bool>,
    /// The domains whose guests have ended with the host, and that have not started since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub interrupted: BTreeSet<String>,
    /// The domains whose boots the hook has put off.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub deferred: BTreeSet<String>,
    /// The domains whose definitions have an operator's word that their guests are never put on overlays.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub without_overlays: BTreeSet<String>,
    /// The disks of each guest that runs or is saved, if they are not those of its domain's definition.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub guest_disks: BTreeMap<String, Vec<DiskName>>,
}

/// One of libvirt's domains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    /// Whether the domain runs.
    pub state: DomainState,
    /// The memory that the domain has while it runs.
    pub memory_bytes: u64,
    /// Whether libvirt starts the domain when the host boots.
    pub autostart: bool,
    /// Whether the domain is shut off, and resumes from saved memory when it is started.
    pub is_saved: bool,
    /// The disks that the domain's definition uses through an attachment.
    pub disks: Vec<DiskName>,
    /// The domain's UUID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uuid: Option<String>,
    /// Whether libvirt has yet to show the domain's definition, so that its memory and disks are unknown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unread: bool,
    /// How many vCPUs the domain has while it runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vcpus: Option<u32>,
    /// Why the domain cannot migrate to any host as it is now, and what an operator can do about that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tie: Option<String>,
    /// What a host must have for the domain to migrate there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prerequisites: Vec<PrerequisiteId>,
}

/// The [`Prerequisite::id`] of a prerequisite.
pub type PrerequisiteId = u64;

/// Something that a running domain needs at its destination, and that a migration does not bring.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Prerequisite {
    /// A file at this path, such as an ISO.
    File(String),
    /// A hypervisor that can give a guest this processor.
    Processor {
        /// The domain's `virttype`, `arch` and `machine`.
        options: BTreeMap<String, String>,
        /// The processor's model and features, as a `<cpu>` element.
        cpu: String,
    },
}

impl Prerequisite {
    /// A hash that is the same on every host.
    pub fn id(&self) -> PrerequisiteId {
        let hash = blake3::hash(&serde_json::to_vec(self).expect("it is plain data"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// What tells a VM's domain from a *namesake*, which is another domain of the same name. libvirt's names are
/// unique only on one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// The UUID that the VM's domain had when it was last seen.
    pub uuid: Option<String>,
    /// The VM's disks that this domain used.
    pub disks: Vec<DiskName>,
    /// Whether the domain was last seen on the host in question.
    pub is_resident: bool,
}

impl Identity {
    /// Whether a domain of the VM's name, with this `uuid` and these `disks`, is the VM's own.
    ///
    /// A domain that has the VM's disks is the VM under any UUID, because libvirt makes up a new one each
    /// time that it is given XML without one. Conversely, XML that was copied to make another VM may still
    /// have the original's UUID, so on another host that counts only if no disks contradict it.
    pub fn matches(&self, uuid: Option<&str>, disks: &[DiskName]) -> bool {
        if disks.iter().any(|disk| self.disks.contains(disk)) {
            return true;
        }
        match self.uuid.as_deref().zip(uuid) {
            Some((known, found)) => {
                known == found && (self.is_resident || disks.is_empty() || self.disks.is_empty())
            }
            None => self.is_resident,
        }
    }
}

/// Whether a domain runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DomainState {
    /// The guest runs.
    Running,
    /// The hypervisor's process exists, and the guest is stopped.
    Paused,
    /// The domain is only defined.
    ShutOff,
}

impl DomainState {
    /// Whether the hypervisor's process exists.
    pub fn is_active(self) -> bool {
        self != Self::ShutOff
    }
}

/// How far a task has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskState {
    /// The task is under way. The text describes its progress for an operator, and may be empty.
    Running(String),
    /// The task has ended, with its output or with the reason why it failed.
    Done(Result<String, String>),
}

/// All that a host's libvirt service should be doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// Identifies these orders, so that the next poll can wait for different ones.
    pub token: u64,
    /// The state of the registry from which the orders were made.
    pub mark: RegistryMark,
    /// The tasks to carry out. A task that is no longer listed is cancelled.
    pub tasks: BTreeMap<TaskId, Task>,
    /// The VMs that the registry places on this host, and that are not being moved.
    pub residents: BTreeMap<String, Resident>,
    /// The VMs that are to restart on this host, and whose guests last ran on it. Any other is not started
    /// if it has writable storage that is not Tidewater's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub returning: Vec<String>,
    /// How to recognise the domain of each VM that concerns this host. The service leaves namesakes alone.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub identities: BTreeMap<String, Identity>,
    /// For VMs that are to migrate from this host or to it, whether the registry has them as marked for autostart.
    /// A migration begins only once that is right, because the mark goes away with the domain.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub autostart: BTreeMap<String, bool>,
    /// For VMs that are to migrate from this host, whether the registry has their guests as running. A migration
    /// begins only once that is right, because such a guest arrives paused and must then be resumed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub running: BTreeMap<String, bool>,
    /// The runs that go on in the disks that this host holds, each with its process. A disk that has been plugged
    /// into a domain may lack that VM's label, so they are not listed by VM.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub runs: BTreeMap<DiskName, (RunName, Process)>,
    /// The latest run of each disk that this host holds, whether or not it has ended.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub latest: Stamp,
    /// For each of those that has ended without a write, the last run that may have written.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub last_written: Stamp,
    /// What the cluster's domains need of their destinations. The service says whether this host has each.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub questions: BTreeMap<PrerequisiteId, Prerequisite>,
    /// The VMs that are migrating to this host with their memory, and have not been handed their disks.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub arriving: BTreeMap<String, Arriving>,
}

/// Begins the name `trial/DISK/ATTACHMENT`, which a disk's own NBD socket offers. Its reads fare as that guest's would.
pub const TRIAL_EXPORTS: &str = "trial/";

/// What a migration's destination can expect of a VM's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arriving {
    /// They may yet be handed over.
    Waiting,
    /// They never will be, and the source has ended its part.
    InVain,
}

/// What the service needs in order to keep one VM's definition current.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resident {
    /// The [`Definition::digest`] of the definition that the registry has.
    pub definition: Option<String>,
    /// The exports of the VM's attachments to this host.
    pub exports: Exports,
}

/// For each disk, the NBD export of its attachment.
pub type Exports = BTreeMap<DiskName, NbdExport>;

/// Where a domain that uses NBD finds one disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NbdExport {
    /// The export's name.
    pub name: String,
    /// The `NAME:PORT` of the host's NBD server.
    pub address: String,
}

/// Something for the service to do. A service that restarts runs its tasks again, so each one must
/// be safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    /// Migrates a domain: live if it runs, and only its definition if it is shut off. Cancelling the
    /// task aborts the migration.
    Migrate {
        /// The domain's name.
        vm: String,
        /// The destination.
        to: HostName,
        /// The destination's IP address or DNS name.
        address: String,
        /// The migration's share of the link, if the link's rate is known.
        bytes_per_second: Option<u64>,
    },
    /// Waits until libvirt is neither starting nor migrating the domain, so that the next report
    /// shows what has come of that.
    AwaitIdle {
        /// The domain's name.
        vm: String,
    },
    /// Like [`Task::AwaitIdle`], at a migration's destination.
    Receive {
        /// The domain's name.
        vm: String,
        /// Whether to mark the domain for autostart, which libvirt does not carry over.
        autostart: bool,
    },
    /// Defines a domain whose host has failed, from the registry's definition.
    Restart {
        /// The domain's name.
        vm: String,
        /// Whether to start the domain too.
        start: bool,
        /// Whether to mark it for autostart.
        autostart: bool,
        /// The exports to put in its definition.
        exports: Exports,
    },
    /// Lists the disks that an adoption would take over. The output is a JSON object with a [`LocalDisk`]
    /// for each target, such as `vda`.
    Inspect {
        /// The domain's name.
        vm: String,
    },
    /// Copies a running domain's disks, and switches the domain over to the copies. The output is a warning
    /// for the operator, or is empty. Once the task is done, nothing is being copied or switched.
    Adopt {
        /// The domain's name.
        vm: String,
        /// The disk that is to replace each target.
        disks: BTreeMap<String, AdoptedDisk>,
    },
    /// Destroys and undefines a domain that has lost its disks to the same VM on another host.
    Remove {
        /// The domain's name.
        vm: String,
    },
    /// Changes nothing. The report that shows it as done lists the domains as they were after it was given.
    Survey,
    /// Finishes what a migration has left undone on the host that keeps the domain. It resumes a guest that
    /// the migration has left paused.
    Settle {
        /// The domain's name.
        vm: String,
        /// Whether to mark the domain for autostart.
        autostart: bool,
        /// Whether the guest was made to arrive paused, and so is resumed whatever libvirt gives as the reason.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        resume: bool,
    },
    /// Takes the place and the id of a [`Task::Adopt`] that is to stop. It fails once nothing is being copied
    /// or switched, with an error that names the disks that have been switched over.
    StopAdoption {
        /// The domain's name.
        vm: String,
        /// The disk that was to replace each target.
        disks: BTreeMap<String, AdoptedDisk>,
    },
}

impl Task {
    /// The name of the domain that the task concerns, if there is one.
    pub fn vm(&self) -> Option<&str> {
        match self {
            Self::Migrate { vm, .. }
            | Self::AwaitIdle { vm, .. }
            | Self::Receive { vm, .. }
            | Self::Settle { vm, .. }
            | Self::Restart { vm, .. }
            | Self::Inspect { vm, .. }
            | Self::Adopt { vm, .. }
            | Self::StopAdoption { vm, .. }
            | Self::Remove { vm, .. } => Some(vm),
            Self::Survey => None,
        }
    }
}

/// A disk that a domain has in a file or on a block device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalDisk {
    /// The size that the guest sees.
    pub size_bytes: u64,
    /// The space that the disk takes up, apart from any backing files.
    pub allocated_bytes: u64,
}

/// The disk that replaces one of a domain's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AdoptedDisk {
    /// The disk's name.
    pub name: DiskName,
    /// The name of the NBD export of its attachment.
    pub export: String,
    /// The disk's id.
    #[serde(default, skip_serializing_if = "DiskId::is_nil")]
    pub id: DiskId,
    /// Whether the registry knows that the guest has been switched to the disk, which must then never
    /// be copied to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_switched: bool,
}

/// A domain's stored XML.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// The XML, as `virsh dumpxml --inactive` prints it. It is empty if it is too long to be stored, and the registry
    /// then gives up the one that it has.
    pub xml: String,
    /// The file of the domain's UEFI variables, compressed with zstd and then in Base64. It is empty if libvirt
    /// has yet to make that file. There is none if the domain has no variables, or they cannot be copied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub variables: Option<String>,
}

impl Definition {
    /// The longest XML that is stored. One with 24 disks has about 12 KiB.
    pub const XML_BYTES_MAX: usize = 128 << 10;

    /// The most that [`Definition::variables`] may hold. That is more than the keys and revocations of Secure
    /// Boot take, and leaves room for the XML in one request.
    pub const VARIABLES_BYTES_MAX: usize = 256 << 10;

    /// A short hash of the definition, by which a service finds out that the registry's copy is outdated.
    pub fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        hasher.update(self.xml.as_bytes());
        if let Some(variables) = &self.variables {
            hasher.update(b"\0").update(variables.as_bytes());
        }
        hasher.finalize().to_hex()[..16].to_owned()
    }
}

/// The hook's request to let a domain use its disks on the hook's host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Admission {
    /// The domain's name.
    pub vm: String,
    /// The disks that the domain uses through an attachment.
    pub disks: Vec<DiskName>,
    /// The domain's memory.
    pub memory_bytes: u64,
    /// Whether the domain is about to migrate here. libvirt does not say whether it runs.
    pub is_migration: bool,
    /// Whether the domain is about to resume from saved memory.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restore: bool,
    /// Whether libvirt is starting the hypervisor for a migration or a restore that has been admitted. If none of
    /// the three is set, it is starting one for a boot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_arrival: bool,
    /// The stamp in the domain's XML. That of a boot means nothing.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub stamp: Stamp,
    /// The attachments whose NBD exports the domain's XML names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub exported: BTreeMap<DiskName, AttachmentNumber>,
    /// Why this host believes that the guest has stopped at the memory that is to be restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<SavedMemory>,
    /// A random number that the hook keeps while it repeats the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
    /// A disk on NBD on which QEMU keeps an image format, encryption or an offset, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub formatted_disk: Option<DiskName>,
    /// Whether the domain is one of [`Report::without_overlays`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_without_overlays: bool,
    /// Whether this migration began before the guest had been resumed after its last one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_held: bool,
    /// The domain's UUID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uuid: Option<String>,
}

/// A reason to believe that saved memory is its guest's last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedMemory {
    /// libvirt has ended the stamp's runs on this host in order to save the memory.
    Final,
    /// An operator has vouched for the memory. That does not outweigh a stamp which is known to be outdated.
    Trusted,
}

/// One disk of a domain that has been admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admitted {
    /// How the hypervisor reaches the disk.
    #[serde(flatten)]
    pub attachment: Attachment,
    /// If the guest brings its memory, the holder's run and the one that is to succeed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succession: Option<(RunName, RunName)>,
    /// Whether the guest arrives paused, and is then to be resumed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_held: bool,
}

/// A host's word that a guest's memory has left the runs `from` for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The domain's name.
    pub vm: String,
    /// The runs that have ended.
    pub from: Stamp,
    /// The runs into which the memory has been restored. A migration's source does not know its successors, so
    /// the registry keeps those.
    pub to: Option<Stamp>,
}
