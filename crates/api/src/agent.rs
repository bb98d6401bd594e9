//! The protocol between an agent and the controllers.
//!
//! An agent sends the leading controller a [`Report`] of what its host has and does, and long-polls
//! it for [`Orders`], which say what the host should have and do. Both are soft state: each message
//! is complete, so a new leader needs no history.
//!
//! A [`CasRequest`] changes a disk's record, and a look-up reads one. Any controller passes these
//! straight to the registry, so a handoff never waits for an election.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_ownership::{
    AttachmentNumber, Attachments, BackupId, Change, CopyId, CopyLocation, Cut, DiskId, DiskName,
    DiskRecord, DriveId, DurableEpochs, Epoch, HostName, KeepReason, MoveId, MoveStats,
    PlainClient, Position, Provisioning, ReplicaNotes, RunId, Snapshot, SnapshotId, SnapshotReport,
};
use tidewater_version::Version;

use crate::drives::{DriveList, DriveOrders, DriveReport, Placement, SpaceReport};
use crate::health::{Health, SlowVerdict};

/// The directory in which a host keeps a copy's files. `drive` is its data directory, or another drive.
pub fn copy_directory(drive: &Path, copy: CopyId) -> PathBuf {
    drive.join("copies").join(copy.to_string())
}

/// The name of the raw image in a copy's directory.
pub const IMAGE_FILE: &str = "image.raw";

/// The settings that an agent was started with, which the registry stores for its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The rack that the host is in.
    pub rack: String,
    /// The `NAME:PORT` at which other agents reach this one.
    pub peer_address: String,
    /// The `NAME:PORT` at which guests reach this agent's NBD server.
    pub nbd_address: String,
    /// The directory that holds the host's copies.
    pub data_directory: PathBuf,
    /// How fast the host may send to other hosts, if that was configured.
    pub uplink_bytes_per_second: Option<u64>,
    /// The drives that the agent knows the host to have, or to have had.
    #[serde(default, skip_serializing_if = "DriveList::is_empty")]
    pub drives: DriveList,
}

/// What tells an agent from another that has been given the same name, and perhaps the same address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentId {
    /// A random number that the data directory got when it was first used.
    pub directory: u64,
    /// A hash of the kernel's id of this boot, or zero if that is unknown.
    pub boot: u64,
    /// A hash of the id that the operating system got when it was installed, and of the addresses of the
    /// machine's network cards, if it has either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<u64>,
    /// A hash of the address of each of those cards. If there is none, a clone of the machine's drives has
    /// the same `machine`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cards: BTreeSet<u64>,
    /// A hash of this boot, and of the device and inode of the data directory. An agent keeps that directory
    /// locked, so two agents with the same value cannot run at once on one machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock: Option<u64>,
}

impl AgentId {
    /// Describes an agent with this `directory` on the machine whose root file system is at `root`.
    /// The agent has `locked` the directory.
    pub fn read(root: &Path, directory: u64, locked: &fs::File) -> Self {
        let cards = network_cards(&root.join("sys/class/net"));
        let mut machine = fs::read(root.join("etc/machine-id")).unwrap_or_default();
        machine.extend(cards.iter().flatten());
        let boot = this_boot();
        let lock = (locked.metadata().ok().filter(|_| boot != 0))
            .map(|file| [boot, file.dev(), file.ino()].map(u64::to_le_bytes));
        Self {
            directory,
            boot,
            machine: hash_of_id(&machine),
            cards: cards.iter().filter_map(|card| hash_of_id(card)).collect(),
            lock: lock.and_then(|lock| hash_of_id(lock.as_flattened())),
        }
    }
}

/// The operating system that a host is running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct System {
    /// The kernel's release, as `uname -r` prints it.
    pub kernel: String,
    /// When the host booted, in seconds of Unix time by its own clock.
    pub booted_at: u64,
}

impl System {
    /// Describes the machine that this process runs on. A service's sandbox may hide /proc/stat, so the time
    /// comes from the clocks, as that file's does.
    pub fn read() -> Self {
        use rustix::time::{ClockId, clock_gettime};
        let booted_at = clock_gettime(ClockId::Realtime) - clock_gettime(ClockId::Boottime);
        Self {
            kernel: rustix::system::uname().release().to_string_lossy().into(),
            booted_at: booted_at.tv_sec.try_into().unwrap_or(0),
        }
    }
}

/// The [`AgentId::boot`] of the machine that this process runs on.
pub fn this_boot() -> u64 {
    let id = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    hash_of_id(&id).unwrap_or(0)
}

/// The permanent addresses of the network cards among `interfaces`. Bridges, taps and the virtual functions
/// of a card are left out, because they come and go. So are USB devices, because the one that leads to a
/// server's management controller may have the same address in every server.
fn network_cards(interfaces: &Path) -> BTreeSet<Vec<u8>> {
    let address = |interface: PathBuf| {
        let read = |name| fs::read(interface.join(name)).ok();
        let bus = fs::read_link(interface.join("device/subsystem"));
        let is_card = interface.join("device").exists()
            && !interface.join("device/physfn").exists()
            && !bus.is_ok_and(|bus| bus.ends_with("usb"));
        let is_permanent = read("addr_assign_type").is_some_and(|kind| kind == b"0\n");
        // A bond gives its members another address.
        (read("bonding_slave/perm_hwaddr"))
            .or_else(|| read("address").filter(|_| is_permanent))
            .filter(|address| is_card && !address.trim_ascii().is_empty())
    };
    let entries = fs::read_dir(interfaces).into_iter().flatten().flatten();
    entries.filter_map(|entry| address(entry.path())).collect()
}

fn hash_of_id(id: &[u8]) -> Option<u64> {
    let hash = (!id.is_empty()).then(|| blake3::hash(id))?;
    hash.as_bytes()
        .first_chunk()
        .copied()
        .map(u64::from_le_bytes)
}

/// Says which agent a request for orders or for a compare-and-swap comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AgentKey(pub String);

impl AgentKey {
    /// The key of the agent with this [`AgentId::directory`], [`AgentId::machine`] and registration.
    pub fn new(directory: u64, machine: Option<u64>, registration: &Registration) -> Self {
        let (machine, address) = (machine.unwrap_or(0), Self::address(registration));
        Self(format!("{directory:x}-{machine:x}-{address}"))
    }

    /// Whether this is the key of the registered agent. An entry that an early build has stored has no `directory`.
    pub fn is_of(
        &self,
        directory: Option<u64>,
        machine: Option<u64>,
        registration: &Registration,
    ) -> bool {
        match directory {
            Some(directory) => *self == Self::new(directory, machine, registration),
            None => self.0.ends_with(&Self::address(registration)),
        }
    }

    fn address(registration: &Registration) -> String {
        blake3::hash(registration.peer_address.as_bytes()).to_hex()[..16].to_owned()
    }
}

/// A certificate with which a guest has opened a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestCertificate {
    /// The disk.
    pub disk: DiskId,
    /// The certificate's serial number.
    pub serial: tidewater_transport::Serial,
    /// When it was issued, by its issuer's clock.
    pub issued_at: jiff::Timestamp,
}

/// A host's heartbeat, which carries all its soft state.
///
/// An agent reports every second, more often while it owns a disk with a standby or a move, and at
/// once when a move changes phase or a host task ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The agent's version. Every version has this field, so that any report can be refused clearly.
    pub protocol_version: Version,
    /// The agent's settings. The first report registers the host.
    pub registration: Registration,
    /// Which agent this is. Only an early build of version 9 does not say, and it is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent: Option<AgentId>,
    /// The machine's IP addresses, which show whether a controller or a member of etcd runs on it. A report that
    /// leaves out unchanged copies has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<IpAddr>,
    /// Whether the machine is shutting down, or has been told to do so later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shutting_down: bool,
    /// Whether any VM on the machine has a network interface, whoever manages that VM.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub runs_vms: bool,
    /// The directories whose drives have a volatile cache that other programs share, unless that was accepted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_drives: Vec<PathBuf>,
    /// A random number that is chosen each time the agent starts.
    pub incarnation: u64,
    /// Rises with each report of an incarnation. A report that arrives after a later one is
    /// ignored.
    pub number: u64,
    /// The last receipt's timestamp, and how many microseconds after that receipt's arrival this
    /// report was measured. Together they bound the report's age on the controller's own clock,
    /// however long the report was delayed.
    pub echo: Option<(MonotonicTimestamp, u64)>,
    /// The newest state of the registry that the agent has seen since it started. A registry that
    /// is behind this mark has been rolled back.
    pub seen: RegistryMark,
    /// When the agent's certificate expires, in seconds of Unix time.
    pub certificate_expires_at: Option<u64>,
    /// The generation of the latest orders, which `lost_revocation` is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orders_generation: Option<u64>,
    /// The last [`Receipt::standing`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standing: Option<Standing>,
    /// One revocation that the agent enforces and that its latest orders lacked, if there is any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_revocation: Option<crate::Revocation>,
    /// The certificates from the last hour, or from the future, with which guests have opened disks here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recent_certificates: Vec<GuestCertificate>,
    /// The size of the file system that holds the data directory, or the sum over `drives`.
    pub capacity_bytes: u64,
    /// The free space there.
    pub free_bytes: u64,
    /// The largest [`DriveReport::file_bytes_max`] of the host's directories.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes_max: Option<u64>,
    /// What the host runs. An agent of version 9 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub system: Option<System>,
    /// One entry for each drive that takes new copies. An agent of version 9 sends none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub space: Vec<SpaceReport>,
    /// The directories that the agent was started with. It is empty if the host has only ever had its
    /// data directory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<DriveReport>,
    /// How fast the drives and the paths to other hosts are. An agent of version 9 does not say.
    #[serde(default, skip_serializing_if = "Health::is_empty")]
    pub health: Health,
    /// Guest connections to this host, by disk.
    pub guests: BTreeMap<DiskName, u32>,
    /// How many of those connections are not to the disk itself, but to a snapshot, a backup or an upload.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tools: BTreeMap<DiskName, u32>,
    /// The disks that have a guest on this host which gets only errors.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub failing_guests: BTreeSet<DiskName>,
    /// The disks whose hypervisor on this host has connected over vhost-user, and has never set that up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub mute_guests: BTreeSet<DiskName>,
    /// The disks on this host whose plain exports have a writer, each with that and a client which it keeps from writing.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub second_writers: BTreeMap<DiskName, (PlainClient, PlainClient)>,
    /// The attached disks that had a guest on NBD when the agent last stopped, and have had none since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub absent_guests: BTreeSet<DiskName>,
    /// The disks that have a guest on this host which has lost its attachment, and may still be there. An agent of
    /// version 10 does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fenced_guests: Option<BTreeSet<DiskName>>,
    /// Pairs of runs of an attachment. The second has ended, and no run after the first has written. They
    /// are the same for clients on TCP that have written, and have said goodbye.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unwritten_runs: BTreeMap<DiskId, (RunId, RunId)>,
    /// The disks whose sockets an earlier agent has left since the host booted, and that no orders have attached since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub found_sockets: BTreeSet<DiskName>,
    /// For each name in `guests` that this host has no record for, the disks that those guests have opened.
    /// Such a disk may have been deleted, and another may have its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub foreign_disks: BTreeMap<DiskName, BTreeSet<DiskId>>,
    /// For each disk that this host owns, the other hosts that are forwarding a guest's requests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forwarders: BTreeMap<DiskName, Vec<HostName>>,
    /// The vhost-user-blk socket of each attached disk, or why there is none.
    pub sockets: BTreeMap<DiskName, Result<PathBuf, String>>,
    /// The length of the longest name of a disk whose socket's path would be short enough for the kernel.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_socket_name: Option<usize>,
    /// For each disk in `sockets`, the live attachment to this host that the agent knows of.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attachments: BTreeMap<DiskName, AttachmentNumber>,
    /// The new disks that this host has been told to make, and of which it has heard of no epoch. Only a
    /// template's copy and a qcow2 image's conversion have figures.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fillings: BTreeMap<DiskId, crate::Filling>,
    /// The drive that has been chosen for each of those disks, if one has.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub filled_drives: BTreeMap<DiskId, DriveId>,
    /// The traffic of guests' requests that are forwarded to or from other hosts.
    pub forwarded_bytes_per_second: u64,
    /// The bytes a second that this host wants to send to each host for forwarded guests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forwarding_demand: BTreeMap<HostName, u64>,
    /// The period that has ended last, if the host was not idle and has had no receipt for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub activity: Option<crate::activity::Activity>,
    /// The number of an earlier report. If it is set, `copies` leaves out every copy that has not
    /// changed since that report.
    pub changed_since: Option<u64>,
    /// The state of the copies on this host.
    pub copies: Vec<CopyReport>,
    /// The copies that are left out of `copies`, because only their figures have changed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub figures: Vec<crate::reporting::Figures>,
    /// The moves that leave this host, and those that were completed in the last few seconds.
    pub moves: Vec<MoveReport>,
    /// The standbys of the disks that this host owns.
    pub standbys: Vec<StandbyReport>,
    /// For each standby on this host, the last [`Receipt::lag_bounds`] plus the time since then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lag_bounds: BTreeMap<CopyId, LagBound>,
    /// The latest arrivals that the host has been told of, the newest first. A report that leaves out
    /// unchanged copies has only the first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub arrivals: Vec<Arrival>,
    /// The latest deletions that the host has been told of. A report that leaves out unchanged copies
    /// has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deletions: Vec<Deletion>,
    /// The last figures of the latest moves that have taken a disk from this host, for a registry that has gone back to
    /// before it stored them. A report that leaves out unchanged copies has only the new ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handoffs: Vec<(MoveId, MoveStats)>,
    /// The results of finished [`HostTask`]s, by id. Each is repeated for as long as the orders
    /// list the task.
    pub host_tasks: Vec<(u64, Result<Verified, String>)>,
    /// The replicas that the owners on this host know to differ. The list is no older than `host_tasks`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub differing: Vec<DifferingReplica>,
}

/// The most addresses in a report. A server has a handful, or some hundreds if it holds its tenants' too. A list of
/// this length may have been cut, so its machine may have any address.
pub const ADDRESSES_MAX: usize = 4096;

/// How many of the latest arrivals a host keeps. It is a judgement of how many hosts usually join or
/// return between a snapshot of the registry and its restore.
pub const LATEST_ARRIVALS: usize = 32;
/// How many of the arrivals just before its own a host keeps as well. A registry that has lost more
/// than the latest is thus led back from one host to another. It is a judgement of how many hosts in
/// a row may be waived.
pub const EARLIER_ARRIVALS: usize = 8;
/// The most arrivals that a host keeps, including its own.
pub const ARRIVALS_MAX: usize = LATEST_ARRIVALS + 1 + EARLIER_ARRIVALS;

/// Says that a host has joined, or has been heard after a waiver or a removal. A registry that is
/// rolled back learns from this that it must wait for that host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    /// Is higher for later arrivals.
    pub number: u64,
    /// The host that has arrived.
    pub host: HostName,
    /// A keyed hash that no host can forge.
    pub proof: u64,
}

impl Arrival {
    /// Adds `news` to the arrivals that are `known` to `host`, and keeps those that its reports list.
    pub fn merge(known: &mut Vec<Self>, news: Vec<Self>, host: &HostName) {
        known.extend(news);
        known.sort_by(|one, other| other.cmp(one));
        let mut hosts = BTreeSet::new();
        known.retain(|arrival| hosts.insert(arrival.host.clone()));
        let own = known.iter().position(|arrival| arrival.host == *host);
        let is_kept = |place: usize| {
            place < LATEST_ARRIVALS
                || own.is_some_and(|own| (own..=own + EARLIER_ARRIVALS).contains(&place))
        };
        let places = std::mem::take(known).into_iter().enumerate();
        known.extend(places.filter_map(|(place, arrival)| is_kept(place).then_some(arrival)));
    }
}

/// How many handoffs an agent remembers. It is a judgement, which is three times the disks of a usual host.
pub const HANDOFFS_MAX: usize = 64;

/// How many deletions a host keeps. It is a judgement, which is three times the disks of a usual host.
pub const DELETIONS_MAX: usize = 64;

/// Says that a disk in which a host had a part has been deleted. A registry that is rolled back learns
/// from this that it must not serve that disk again by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The disk.
    pub disk: DiskId,
    /// The registry's generation in which the host was told.
    pub generation: u64,
    /// A keyed hash that no host can forge.
    pub proof: u64,
}

impl Deletion {
    /// Adds `news` to the `known` deletions, and keeps the latest, the newest first.
    pub fn merge(known: &mut Vec<Self>, mut news: Vec<Self>) {
        news.retain(|new| !known.contains(new));
        known.retain(|old| news.iter().all(|new| new.disk != old.disk));
        known.splice(..0, news);
        known.truncate(DELETIONS_MAX);
    }
}

/// What an agent keeps for a registry that may forget it: that the cluster has been upgraded, and since when
/// the agent's data directory has had the host's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The cluster's version.
    pub cluster_version: Version,
    /// Is higher for a data directory that was given the name later.
    pub tenure: u64,
    /// A keyed hash of these, the host's name and the directory's id, which no host can forge.
    pub proof: u64,
    /// The last time that a rollout has stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_stop: Option<RolloutStop>,
}

/// The pause, the halt or the end of a rollout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutStop {
    /// Is higher for a later one.
    pub number: u64,
    /// A keyed hash of the number.
    pub proof: u64,
}

/// A moment on one controller's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonotonicTimestamp {
    /// Identifies the clock. Timestamps of different clocks cannot be compared.
    pub clock: u64,
    /// The microseconds since that clock started.
    pub micros: u64,
}

/// A point in the registry's history. Marks are ordered by generation, and then by revision.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct RegistryMark {
    /// Rises each time that the registry starts cold, and so may have been rolled back.
    pub generation: u64,
    /// Rises with each transaction within a generation.
    pub revision: u64,
}

/// The leader's response to a [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The [`Orders::fill_limit`] as it follows from this report.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill_limit: Option<crate::drives::FillLimit>,
    /// The time on the leader's clock, which the agent returns in [`Report::echo`].
    pub stamp: MonotonicTimestamp,
    /// The report was not applied, because the leader lacks the one that [`Report::changed_since`]
    /// names. The agent must send a full report.
    pub wants_every_copy: bool,
    /// The registry's generation. The leader may take the host's next report as a complete account
    /// of the epochs that its copies won in earlier generations.
    pub generation: u64,
    /// The fleet is so large that a host whose standbys keep up is to report only once a second.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wants_fewer_reports: bool,
    /// The host has sent this report straight to the leader of a large fleet, and should prefer another controller.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wants_relaying: bool,
    /// The host's drives and paths that have been found slow. The host repeats these for a later leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verdicts: Vec<SlowVerdict>,
    /// The agent's standing, if the report has another or none. The host stores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standing: Option<Standing>,
    /// The latest arrivals that the report lacks. The host stores them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub arrivals: Vec<Arrival>,
    /// The lag of the standbys on this host, as their owners have reported it. The host keeps
    /// these for a later leader, which may not be able to reach those owners.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lag_bounds: BTreeMap<CopyId, LagBound>,
}

/// An upper bound on a standby's lag, and the state of the standby for which it was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LagBound {
    /// The lag at the time of the message that carries this bound.
    pub seconds: f64,
    /// As in [`StandbyReport::open_id`].
    pub open_id: u64,
    /// As in [`StandbyReport::durable`].
    pub durable: Position,
}

/// The state of one copy. A host reports each copy that it has, and each that its orders expect and
/// it lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyReport {
    /// The disk that this is a copy of.
    pub disk: DiskId,
    /// The disk's name, from which a lost registry is rebuilt.
    pub name: DiskName,
    /// The copy's id.
    pub copy: CopyId,
    /// The size of this copy, which trails the record's while the disk grows.
    pub size_bytes: u64,
    /// The path of the image, if an earlier version imported it in place and it is still there.
    pub imported_path: Option<PathBuf>,
    /// Why such a copy has been unable to make an image of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_place_problem: Option<String>,
    /// The drive that holds the copy's directory, if the copy is open and the host has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drive: Option<DriveId>,
    /// What the copy is doing.
    pub state: CopyState,
    /// What the copy has persisted about the epochs that it has asked for and won.
    pub epochs: DurableEpochs,
    /// The position that the copy keeps through a power loss. Controllers store the highest that
    /// was reported, as the copy's high-water mark.
    pub durable: Position,
    /// A random number that is chosen each time the copy is opened. While it stays the same,
    /// `durable` never falls.
    pub open_id: u64,
    /// The space that the sparse image takes up.
    pub allocated_bytes: u64,
    /// For a thick copy, an estimate of how much of that is data. Only data is sent to another copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_bytes: Option<u64>,
    /// The copy's snapshots. Their space is no part of `allocated_bytes`.
    #[serde(default, skip_serializing_if = "SnapshotReport::is_empty")]
    pub snapshots: SnapshotReport,
    /// For an owner, an estimate of the number of pieces in which its data lies, if there are many.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pieces: Option<u64>,
    /// How many bytes the guest writes each second.
    pub write_bytes_per_second: u64,
    /// How many write requests the guest makes each second.
    pub writes_per_second: u64,
    /// How many flushes the guest makes each second.
    pub flushes_per_second: u64,
    /// For an incoming copy: how much its move's source had sent, up to the last frame that came.
    pub bytes_received: u64,
    /// When a standby's newest recovery point was taken, in milliseconds of Unix time on the
    /// owner's clock. The time is a label for people, and is never used to work out a lag.
    pub point_taken_at: Option<u64>,
    /// Likewise for the point that the standby has in common with those of its VM's other disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub common_point_taken_at: Option<u64>,
    /// For an owner: the sync standby that its guests wait for, or may begin to wait for. It can be
    /// one that the record has retired, because the owner needs a new epoch to stop waiting.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_standby: Option<CopyId>,
    /// The epoch since which the disk has lost no writes, as the record had it when this copy last
    /// opened. Only a restored registry needs to be told.
    pub no_loss_since: Option<Epoch>,
    /// The highest position of which the copy holds any data.
    pub furthest: Position,
    /// Whether the copy may have been rolled back, and has not been approved as the owner since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
    /// What the copy has noted about its replicas, and the latest record that it has seen.
    pub notes: ReplicaNotes,
    /// The [`Grant::proof`] of the last epoch that the copy has won, or else its proof from
    /// [`Orders::replica_proofs`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<u64>,
    /// Why a registry has kept this copy, in case that registry has been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept: Option<KeepReason>,
    /// Likewise, the disk's provisioning.
    #[serde(default, skip_serializing_if = "Provisioning::is_thin")]
    pub provisioning: Provisioning,
    /// The attachments that the copy has stored and enforces.
    #[serde(default, skip_serializing_if = "Attachments::is_unused")]
    pub attachments: Attachments,
    /// A later list that the copy has learned of and will enforce. A restored registry must not overlook it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unenforced_attachments: Option<Attachments>,
    /// Whether a guest's request has had to wait for a handover that has not come since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_handover: bool,
    /// Whether this owner has a standby that is in sync, and has yet to store those attachments.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub standby_lacks_attachments: bool,
    /// The client that has written through a plain export, and has not closed its connections.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plain_writer: Option<PlainClient>,
    /// Whether the copy is a replica that may match no state which the disk ever had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_incomplete: bool,
    /// Whether the copy has just been retired, and has yet to make its image durable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_retiring: bool,
    /// For a standby: whether an owner has lately told it that it limps.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_on_probation: bool,
    /// For a standby: whether its owner has sent it nothing for two seconds. An agent of version 11 does not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_owner_silent: bool,
    /// For a standby whose owner was silent at its latest examination: why it could not apply its log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub apply_error: Option<String>,
    /// Whether the copy is a former owner whose files are from after its retirement, at which it was in no doubt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_retired_whole: bool,
    /// Whether the copy is thick, and has all the blocks that its file system will give it, which are not all.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forgoes_blocks: bool,
    /// Whether the copy holds an instant for a backup, or for a disk that is being copied from it. An agent of
    /// version 9 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holds_instant: Option<bool>,
    /// For a [`CopyState::Missing`] copy: its directory is not gone, but opening or making the copy
    /// failed, and `error` says why.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_open: bool,
    /// Whether the copy exists, and may hold data, but is not open. This report then says nothing
    /// about that data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unreadable: bool,
    /// Why the copy cannot fulfil its role. For an uninitialized disk this is final: the disk's
    /// creation has failed.
    pub error: Option<String>,
    /// The kind of that error, if the copy is open. An agent of version 10 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fault_kind: Option<FaultKind>,
    /// The blocks of 4 KiB that the copy cannot read, in order. Those that an earlier copy has lost are no fault of
    /// this one's. An agent of version 10 does not say.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreadable_blocks: Vec<std::ops::Range<u64>>,
    /// The copies that were this owner's standbys when it gave blocks new checksums, as after a crash, and that it has
    /// yet to compare in those. An agent of version 11 does not say.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uncompared: Vec<CopyId>,
    /// How much of the image has no checksums yet. It is absent if the copy is not open, and from an agent of version 11.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked_bytes: Option<u64>,
    /// The latest of the [`Orders::examinations`] of this copy whose findings this report has, or the default
    /// timestamp before the first. It is absent if the copy is not open, and from an agent of version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub examined_for: Option<MonotonicTimestamp>,
}

impl CopyReport {
    /// The space that the image and the snapshots take together.
    pub fn space_bytes(&self) -> u64 {
        self.allocated_bytes.saturating_add(self.snapshots.bytes)
    }

    /// Says how much the copy cannot read, and where that begins, if there is anything.
    pub fn describe_unreadable(&self) -> Option<String> {
        let offset = u128::from(self.unreadable_blocks.first()?.start) * 4096;
        let blocks = (self.unreadable_blocks.iter()).map(|it| it.end.saturating_sub(it.start));
        let bytes = blocks.map(u128::from).sum::<u128>() * 4096;
        Some(format!("{bytes} bytes from byte {offset} on"))
    }

    /// The kind and the text of the copy's error, if it has one.
    pub fn fault(&self) -> Option<(FaultKind, &str)> {
        let kind = self.fault_kind.unwrap_or(FaultKind::FailedWork);
        Some((kind, self.error.as_deref()?))
    }
}

/// What is wrong with a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// A sync has failed, so the copy may have lost writes. It is about to be opened anew.
    FailedSync,
    /// The image has been deleted or replaced. It works until its agent stops.
    DeletedImage,
    /// The drive cannot read some blocks of the image. The others work.
    BadSector,
    /// The drive has failed a write that was made to test it.
    FailedDrive,
    /// The record gives a stale copy an active role.
    Stale,
    /// Any other work has failed, and is being tried again.
    FailedWork,
}

impl FaultKind {
    /// Whether the image is damaged. Such a copy still works, but trying again does not make it whole.
    pub fn is_damage(self) -> bool {
        match self {
            Self::DeletedImage | Self::BadSector => true,
            Self::FailedSync | Self::FailedDrive | Self::Stale | Self::FailedWork => false,
        }
    }
}

/// What a copy is doing, as its own agent sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// The copy is the owner, and serves guests.
    Serving,
    /// The copy is an owner that has yet to win its epoch, or is handing over.
    Closed,
    /// The copy is the destination of a move, or a standby.
    Replica,
    /// The copy holds old data, and is no longer kept up to date.
    Stale,
    /// The copy was found to be older than it once was, and is not trusted.
    Quarantined,
    /// The copy's directory is gone, or cannot be read.
    Missing,
}

/// The progress of one move, as its source measures it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveReport {
    /// The disk that is moving.
    pub disk: DiskId,
    /// The move's id.
    pub id: MoveId,
    /// The destination's copy. It tells this attempt from one that went to another destination.
    pub to: CopyId,
    /// How far the move has got.
    pub phase: Phase,
    /// The move's totals so far.
    pub move_stats: MoveStats,
    /// How much is left to send.
    pub bytes_remaining: u64,
    /// How fast the move sends.
    pub copy_bytes_per_second: u64,
    /// How fast the guest makes new data for the move to send.
    pub dirty_bytes_per_second: u64,
    /// The share of the last second in which the guest was under backpressure, from 0 to 1.
    pub throttled: f64,
    /// Copying is being slowed for guests that wait on the source's drive.
    pub is_yielding: bool,
    /// Where the stream's frames have lately been stuck most often.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<crate::BottleneckKind>,
    /// How long the destination has been unreachable or unable to take data.
    pub peer_silent_seconds: f64,
    /// The disk in equal slices, and how much of each is left to send, from 0 to 255.
    pub dirty_map: Vec<u8>,
    /// What is in the move's way now.
    pub error: Option<String>,
    /// Whether what is left is compared with an old copy, so that only hashes are sent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_comparing: bool,
    /// Whether the destination has durably been sent every block once.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copied: bool,
    /// Whether the destination has been taking the move's data very slowly for several seconds.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_destination_slow: bool,
    /// Whether it is so slow that holding the guest to its pace would stall the guest. The move then cannot end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_converge: bool,
    /// The host of a guest that could not reach the destination, if that has stopped the last handoff.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreached_by: Option<HostName>,
}

impl MoveReport {
    /// Whether the last stream ended for lack of space. Agents of every version say that in the system's words.
    pub fn is_waiting_for_room(&self) -> bool {
        (self.error.as_ref()).is_some_and(|error| error.contains("No space left"))
    }

    /// Whether the last stream ended because a drive at either end could not read or write a sector.
    pub fn has_drive_error(&self) -> bool {
        const WORDS: [&str; 4] = [
            "Input/output error",
            "Remote I/O error",
            "No data available",
            "Invalid or incomplete multibyte",
        ];
        (self.error.as_ref()).is_some_and(|error| WORDS.iter().any(|words| error.contains(words)))
    }
}

/// How far a move has got at its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The source is sending the disk's existing data.
    Copying,
    /// The source is sending the guest's writes as they happen, and prepares for the handoff.
    Mirroring,
    /// The destination has caught up, and the move is held until it is told to hand over.
    Ready,
    /// The handoff is under way.
    Switching,
    /// The destination owns the disk. The move's statistics are final, and include the guest's
    /// pause as the source measured it.
    HandedOver,
}

/// The state of one standby, as the disk's owner measures it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyReport {
    /// The disk that the standby protects.
    pub disk: DiskId,
    /// The standby's copy.
    pub copy: CopyId,
    /// The epoch of the owner that reports.
    pub epoch: Epoch,
    /// Whether the standby has a recovery point. `None` if it has not been reached since this owner
    /// started.
    pub seeded: Option<bool>,
    /// Whether the standby is connected and has no backlog. A sync standby is current only if the
    /// record also lists it as in sync.
    pub caught_up: bool,
    /// The standby's lag at the time of the report. `None` until this owner has had a recovery
    /// point acknowledged, and again when it finds that the standby was rolled back.
    pub lag_seconds: Option<f64>,
    /// The position that the standby has said it holds durably. It counts toward the standby's
    /// high-water mark.
    pub durable: Position,
    /// The standby's [`CopyReport::open_id`] when it said that, and when the lag was measured.
    pub open_id: u64,
    /// How fast the owner sends to the standby.
    pub bytes_per_second: u64,
    /// How much this owner has sent to the standby. An agent of version 9 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes_sent: Option<u64>,
    /// How much the owner has yet to send to the standby.
    pub bytes_remaining: u64,
    /// As in [`MoveReport::waits_for`], while the standby is not caught up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<crate::BottleneckKind>,
    /// Whether guests have stopped waiting for this sync standby, because it was holding them back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_limping: bool,
    /// Why the stream to the standby fails.
    pub error: Option<String>,
}

impl StandbyReport {
    /// The error of a standby that limps.
    pub const LIMPS: &str =
        "its drive or its path is so slow that guests have stopped waiting for it";
}

/// All that a host should be doing. An agent asks with the last `token` that it has, and is
/// answered once the orders differ from those, or after about 20 seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// Identifies these orders, so that the next poll can wait for different ones.
    pub token: u64,
    /// The state of the registry from which the orders were made.
    pub mark: RegistryMark,
    /// Every settled record that names a copy on this host, or is attached to it.
    pub records: Vec<DiskRecord>,
    /// The disks of this host whose records are left out, because a roll call has yet to settle
    /// them. The host carries on with what it knows of them.
    pub unsettled: BTreeSet<DiskName>,
    /// The disks that this host reports a copy of, and of which only a tombstone is left.
    pub deleted: BTreeSet<DiskId>,
    /// The deletions of those `records` that are deleted. The host stores them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deletions: Vec<Deletion>,
    /// For each replica on this host that has yet to report one, a proof that the registry has made it
    /// a replica. This does not change the token.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replica_proofs: BTreeMap<CopyId, u64>,
    /// The peer addresses of the hosts that those records name.
    pub peers: BTreeMap<HostName, String>,
    /// For each copy on this host, the highest position at which anyone has seen it.
    /// A rise alone does not change the token.
    pub high_water_marks: BTreeMap<CopyId, Position>,
    /// This host's share of its rack's uplink, and the peers that are behind it.
    pub rack_grant: Option<RackGrant>,
    /// The part of this host's uplink that is set aside for migrations of VMs, in bytes per second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration_share: Option<u64>,
    /// Whether the host soaks after a patch. It then has no guest that would notice a dead drive, so it probes them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_soaking: bool,
    /// The drives that the registry knows this host to have, or to have had.
    #[serde(default, skip_serializing_if = "DriveList::is_empty")]
    pub drives: DriveList,
    /// Which of those are cordoned, and where their copies are to go.
    #[serde(default, skip_serializing_if = "DriveOrders::is_empty")]
    pub drive_orders: DriveOrders,
    /// The drive for each replica that this host has yet to make. This does not change the token.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub placements: BTreeMap<CopyId, Placement>,
    /// How much room the host's imports have, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill_limit: Option<crate::drives::FillLimit>,
    /// Those of `peers` that have several drives, so that two streams to one need not compete there.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub peers_with_drives: BTreeSet<HostName>,
    /// The tasks that requests are waiting for, by id.
    pub host_tasks: Vec<(u64, HostTask)>,
    /// Whether the leader waits for a report that was made after these orders arrived.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wants_report: bool,
    /// The copies on this host that the leader wants to rely on, each with the time at which it asked. The host
    /// looks for their faults, and then reports. This does not change the token.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub examinations: BTreeMap<CopyId, MonotonicTimestamp>,
    /// Every revoked certificate.
    pub revoked: Vec<crate::Revocation>,
}

/// One host's share of the cap on its rack's uplink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackGrant {
    /// How fast the host may send to all other racks together.
    pub bytes_per_second: u64,
    /// The host's peers that are in other racks.
    pub other_racks: Vec<HostName>,
    /// Every host in the same rack, in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_rack: Option<Vec<HostName>>,
}

impl RackGrant {
    /// Whether what is sent to `peer` counts against this grant. A peer need not be in the host's orders: it
    /// may be copying a template, for example.
    pub fn applies_to(&self, peer: &HostName) -> bool {
        (self.own_rack.as_ref()).is_none_or(|own_rack| own_rack.binary_search(peer).is_err())
    }
}

/// Something that an agent is to do once, on behalf of an operator's request. The result comes back
/// in [`Report::host_tasks`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostTask {
    /// For the owner: compare each replica with what it should hold, and change nothing.
    Verify(DiskId),
    /// For the owner: compare each replica likewise, and send it the blocks that differ.
    Repair(DiskId),
    /// Fails unless the host's file system allows this copy's image such a size.
    Fit {
        /// The copy that is to grow.
        copy: CopyId,
        /// The size that it is to have.
        size_bytes: u64,
    },
    /// Returns the counters of the requests that this copy has served.
    IoStats(CopyId),
    /// For the owner: take one instant of these copies' disks, whose records list the backup.
    BeginBackup {
        /// The backup.
        id: BackupId,
        /// The owner's copy of each disk.
        owners: Vec<CopyId>,
    },
    /// Fails unless this copy still exports this backup.
    CheckBackup(CopyId, BackupId),
    /// Closes this copy's export of this backup, if it has one.
    CloseBackup(CopyId, BackupId),
    /// For the owner: compare a part of the standby at a low rate, and change nothing.
    Scrub(DiskId, ScrubSlice),
    /// Opens the common point of these standbys, which are all that one VM has, and holds it for as long
    /// as the orders list the task.
    HoldCommonPoint(Vec<CopyId>),
    /// Returns the counters of the requests that guests on this host have made of this disk.
    GuestStats(DiskId),
    /// Reads this copy's image, and returns the size of the blocks that are not zeroes.
    CountData(CopyId),
    /// For the owner: find out whether the standby is fit to take over. The result is like that of [`HostTask::Verify`].
    Audit {
        /// The disk.
        disk: DiskId,
        /// Whether to give up as soon as the owner's drive seems to hang.
        is_hurried: bool,
    },
    /// For the owner: take one instant of these copies' disks, and keep it durably as this pending snapshot of theirs.
    TakeSnapshot {
        /// The snapshot.
        id: SnapshotId,
        /// The owner's copy of each disk.
        owners: Vec<CopyId>,
    },
}

/// The part of a disk's scrub that one task covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubSlice {
    /// The block of 4 KiB at which to begin.
    pub from_block: u64,
    /// How fast each of the two hosts may read.
    pub bytes_per_second: u64,
    /// How long to go on for, unless the disk ends or a difference is found first.
    pub seconds: u64,
}

/// The result of a [`HostTask`] that succeeded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verified {
    /// One entry for each replica that was verified. It is empty for other tasks.
    pub compared: Vec<Comparison>,
    /// The result of [`HostTask::IoStats`] or [`HostTask::GuestStats`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub io_stats: Option<Box<crate::IoStats>>,
    /// One entry for each disk of a backup that was begun, in the task's order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exports: Vec<BackupExport>,
    /// For a scrub that has not reached the end of its disk, the block at which to go on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume_at: Option<u64>,
    /// The cut that [`HostTask::HoldCommonPoint`] holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<Cut>,
    /// How much of the disk was left out because the owner cannot read it, if any was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes_unreadable: Option<u64>,
    /// What each disk of a [`HostTask::TakeSnapshot`] has stored, in the task's order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snapshots: Vec<Snapshot>,
    /// The result of [`HostTask::CountData`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_bytes: Option<u64>,
}

impl Verified {
    /// The error of a verification that has found no difference, and has had to leave out `bytes`.
    pub fn only_unreadable(bytes: u64) -> String {
        format!(
            "the owner's drive cannot read {bytes} bytes of it, which were not compared; {}. \
             `tidewater alerts` says what to do",
            Self::ONLY_UNREADABLE
        )
    }

    /// A [`HostTask::Verify`] fails with these words if the owner has bad sectors, and all else is equal.
    /// Agents of every version say that.
    pub const ONLY_UNREADABLE: &str = "no other block differs";
}

/// The export of one disk's backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupExport {
    /// The copy that holds the snapshot.
    pub exporter: CopyLocation,
    /// The size of the blocks that have been written since the backup's base, if those are known.
    pub changed_bytes: Option<u64>,
}

/// A replica in which its owner has found a difference, and which no verification has found equal since.
/// The leader stores that in the disk's record, if the record lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DifferingReplica {
    /// The disk.
    pub disk: DiskId,
    /// The copy that it differs from, or the replica itself if it speaks for itself.
    pub owner: CopyId,
    /// The replica.
    pub replica: CopyId,
}

/// The result of comparing one replica with the disk's owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// The replica's host.
    pub host: HostName,
    /// The replica's copy.
    pub copy: CopyId,
    /// How many bytes were compared.
    pub bytes_compared: u64,
    /// How many bytes differed.
    pub bytes_different: u64,
    /// Whether some blocks were left out, which the replica has yet to be sent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_incomplete: bool,
}

/// An agent's request for a compare-and-swap on a disk's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CasRequest {
    /// The disk whose record is to change.
    pub disk: DiskId,
    /// The change, which includes what it expects of the record.
    pub change: Change,
    /// As in [`Report::seen`].
    pub seen: RegistryMark,
    /// The copy's durable position. If the copy wins an epoch, the record remembers it.
    pub position: Position,
}

/// The most claims that one request may carry. A claim takes up to three of the 127 writes that a
/// transaction of the registry may have.
pub const CLAIMS_MAX: usize = 32;

/// An epoch that the registry has given to a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The epoch that the copy has won.
    pub epoch: Epoch,
    /// A keyed hash that no host can forge. With it the copy can show a registry that was rolled
    /// back that it really won this epoch.
    pub proof: u64,
}

/// The result of a compare-and-swap. If there is none to give, because the registry is out of reach
/// or the record is not settled, the request fails instead and the agent asks again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CasResponse {
    /// Whether the change was made.
    pub won: bool,
    /// The epoch that the change has won, if it has won one.
    pub grant: Option<Grant>,
    /// The record that the change made, or the one that ruled the change out.
    pub located: LocatedRecord,
}

/// A record as the registry has it now, and how to reach the hosts in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocatedRecord {
    /// The state of the registry in which the record was read.
    pub mark: RegistryMark,
    /// The disk's record.
    pub record: DiskRecord,
    /// The peer address of each host that the record names.
    pub peers: BTreeMap<HostName, String>,
}
