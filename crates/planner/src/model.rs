//! The planner's input, which describes hosts and disks, and its output, which is a list of steps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use indexmap::IndexMap;
use tidewater_ownership::{DiskId, DriveId, HostName};

use super::fitness::Wants;
use super::ledger::{Ledger, Need};
use crate::rule::{Compute, Presence, Traits};

/// About how many bytes a flash device could have copied in the time that one write request takes.
/// This is a guess (journal/admission.md).
const WRITE_COST_BYTES: f64 = 16e3;
/// The same for one flush, and also a guess.
const FLUSH_COST_BYTES: f64 = 1e6;

/// The hosts and racks that the planner can use.
#[derive(Clone, Debug, Default)]
pub struct Sites {
    /// Every host that may be a source or a destination. A search for a place goes through them in this order.
    pub hosts: IndexMap<HostName, Site>,
    /// What each capped rack may send to the others, in bytes per second.
    pub rack_uplinks: BTreeMap<String, u64>,
    /// Where this round of planning is sending the VMs that are kept apart.
    pub arrivals: Presence,
    /// Capped racks that are known to have no open host, so that no placement looks through the fleet for one.
    pub closed_racks: BTreeSet<String>,
}

/// One host, as the planner sees it.
#[derive(Clone, Debug, Default)]
pub struct Site {
    /// The rack that the host is in.
    pub rack: String,
    /// Whether the host has reported recently.
    pub up: bool,
    /// Whether new copies are kept off the host.
    pub cordoned: bool,
    /// Whether an evacuation is emptying the host.
    pub evacuating: bool,
    /// The id of the evacuation that is being prepared for the host, if there is one.
    pub preparation: Option<String>,
    /// The host's drives, and what is promised on them.
    pub space: Ledger,
    /// How many copies the host has.
    pub copies: u64,
    /// How fast the host may send, in bytes per second, if that is configured.
    pub uplink: Option<u64>,
    /// The bytes per second that the host sends for standbys, forwarded guests and migrations.
    pub other_traffic: u64,
    /// What the host has for machines, if its libvirt service reports. Otherwise no machine can go there.
    pub compute: Option<Compute>,
    /// The host's labels, and its largest file.
    pub traits: Traits,
}

/// A disk that is moving, or has a copy on a host under evacuation.
#[derive(Clone, Debug)]
pub struct Disk {
    /// The disk's id.
    pub id: DiskId,
    /// The VM label. Disks that share one go to one host, and hand over together.
    pub vm: Option<String>,
    /// What it asks of a host, apart from space.
    pub wants: Wants,
    /// Whether its VM is protected as a unit, so that their standbys must stay on one host.
    pub is_in_unit: bool,
    /// The owner's host, which is the source of any move.
    pub owner: HostName,
    /// The drive that holds the owner's copy, if its host has several.
    pub drive: Option<DriveId>,
    /// The disk's size if it is thick, and otherwise zero.
    pub thick_bytes: u64,
    /// Whether the owner's copy serves. If it does not, the disk cannot move to any destination.
    pub is_served: bool,
    /// How much data the disk holds, and so how much a move must copy.
    pub allocated_bytes: u64,
    /// In how many pieces that data lies, or zero if they are few.
    pub pieces: u64,
    /// How many bytes the guest writes each second.
    pub write_bytes_per_second: u64,
    /// How many write requests the guest makes each second.
    pub writes_per_second: u64,
    /// How many flushes the guest makes each second.
    pub flushes_per_second: u64,
    /// How fast the owner is measured to copy the disk. It is zero unless a copy is advancing.
    pub measured_bytes_per_second: f64,
    /// The host of the disk's standby.
    pub standby: Option<HostName>,
    /// Whether a verification has found the standby to differ, so that it must not become the owner.
    pub standby_differs: bool,
    /// How much the standby lacks, if it is fit to become the owner by a handoff.
    pub standby_lacks: Option<u64>,
    /// Whether the owner has a bad sector, so that only a promotion can take the disk off its drive.
    pub has_bad_sector: bool,
    /// The host on which a replacement for the standby is being seeded.
    pub replacement: Option<HostName>,
    /// Whether that replacement is only being prepared.
    pub background_replacement: bool,
    /// How much that replacement lacks, if the owner has reported it.
    pub replacement_lacks: Option<u64>,
    /// How long the stream to that replacement has been failing.
    pub replacement_failing_seconds: f64,
    /// The hosts that have a stale copy, with that copy's size. A move to one of them sends only
    /// what has changed.
    pub seeds: Vec<(HostName, u64)>,
    /// Hosts that a move of this disk, or a replacement for its standby, has lately failed to reach.
    pub abandoned: Vec<HostName>,
    /// The host to which other disks of the same VM have gone.
    pub siblings: Option<HostName>,
    /// The options of the order that takes the disk off its owner's host, if there is one.
    pub order: Option<Order>,
    /// Whether an evacuation wants its standby elsewhere, or is preparing for that.
    pub standby_must_leave: bool,
    /// The only host that the disk may go to, if its evacuation is a return.
    pub home: Option<HostName>,
    /// The hosts that the disk may be evacuated to. If there are none, any host will do.
    pub only_to: Arc<BTreeSet<HostName>>,
    /// The same for its standby, which another evacuation may be moving.
    pub standby_only_to: Arc<BTreeSet<HostName>>,
    /// The only host that the standby may go to, if a return wants it elsewhere.
    pub standby_home: Option<HostName>,
    /// Whether the machine of the disk's VM has yet to go where the disk goes. The disk does not hand over until
    /// the machine has arrived.
    pub takes_machine: bool,
    /// The disk's move, queued or under way.
    pub job: Option<Job>,
}

/// The options of an evacuation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    /// Whether the evacuation admits no more moves for now.
    pub paused: bool,
    /// Whether the operator, and not the planner, releases each move's hold.
    pub hold: bool,
    /// Whether every move is admitted, however full the links are.
    pub all_at_once: bool,
    /// Whether the evacuation only copies ahead, with background moves.
    pub is_preparing: bool,
    /// Whether a disk may be handed over to its standby, instead of being copied to a new host.
    pub use_standbys: bool,
    /// Whether standbys stay on the hosts, so that a promotion leaves nothing to send.
    pub keeps_standbys: bool,
    /// Groups with lower ranks are queued first.
    pub rank: u64,
    /// Whether an operator has chosen the destination, so that its cordon is no obstacle.
    pub ignores_cordon: bool,
}

/// A disk's move, as the planner sees it.
#[derive(Clone, Debug)]
pub struct Job {
    /// The destination host.
    pub to: HostName,
    /// Whether the disk's [`Order`] made the move, and so steers it. Any other move only takes up capacity.
    pub planned: bool,
    /// How far the move has got.
    pub stage: MoveStage,
    /// Whether the move waits in [`MoveStage::Ready`] instead of handing over.
    pub held: bool,
    /// Whether the move only copies ahead, with what other moves leave of the links.
    pub background: bool,
    /// Whether the disk is being compared with a stale copy, so that only hashes are sent.
    pub is_comparing: bool,
    /// Whether the destination has been sent the whole disk once.
    pub is_copied: bool,
    /// The move's priority. A source gives its link to the move with the lowest rank first.
    pub rank: u64,
    /// The rate limit that an operator has set.
    pub limit_bytes_per_second: Option<u64>,
    /// How much is left to send.
    pub bytes_remaining: u64,
    /// How fast the move was measured to send.
    pub bytes_per_second: u64,
    /// How long ago the move was admitted.
    pub seconds_admitted: f64,
    /// How long the move has been without contact with its destination.
    pub silent_seconds: f64,
    /// Whether the source's reports lack the move, so that it may never have tried this destination.
    pub awaits_source: bool,
    /// Whether the move's stream keeps failing while its destination is short of space.
    pub waits_for_space: bool,
}

/// How far a move has got, as far as the planner cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveStage {
    /// The move has a destination and a rank, but sends nothing until it is admitted.
    Queued,
    /// The move is a promotion. It needs no link, and is admitted once its standby has been compared.
    Comparing,
    /// The move was admitted, and is sending data.
    Copying,
    /// The destination has caught up.
    Ready,
}

/// The result of one round of planning.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// What to change. Each inner list is to be applied together or not at all.
    pub decisions: Vec<Vec<Decision>>,
    /// Why each disk that has to wait does so.
    pub waiting: Vec<(DiskId, Wait)>,
    /// The disks as they will be once the decisions are applied.
    pub disks: Vec<Disk>,
    /// The hosts, likewise.
    pub sites: Sites,
}

/// What to change for one disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The disk's id.
    pub disk: DiskId,
    /// The steps, in the order in which to apply them.
    pub steps: Vec<Step>,
}

/// One change to a disk's move or standby.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Queues a move. It is a background move if the evacuation is only preparing.
    Start {
        /// The destination, which may be chosen again at admission.
        to: HostName,
        /// See [`Job::rank`].
        rank: u64,
        /// See [`Job::held`].
        held: bool,
    },
    /// Gives the move another destination, and puts it back in the queue.
    Redirect(HostName),
    /// Lets a queued move start to copy.
    Admit,
    /// Lets a held move hand over.
    ReleaseHold,
    /// Starts to seed a replacement for the standby on this host.
    RehomeStandby(HostName),
    /// Turns a background move into an ordinary one, which is still held.
    Activate,
    /// Ends a move that is queued or only prepared, for this reason.
    Withdraw(String),
    /// Starts to seed a replacement for the standby on this host, in the background.
    PrepareReplacement(HostName),
    /// Turns a background replacement into an ordinary one.
    ActivateReplacement,
    /// Gives up a background replacement.
    DropReplacement,
}

/// Why a disk does not advance. The message is shown to the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    /// An operator has paused the evacuation.
    #[error("the evacuation is paused")]
    Paused,
    /// The owner's host is down.
    #[error("{0} is down")]
    SourceDown(HostName),
    /// The owner's host is up, but its copy does not serve.
    #[error("its copy on {0} does not serve. `tidewater alerts` says why")]
    NotServed(HostName),
    /// The source already has enough moves to fill its link.
    #[error("the moves ahead of it fill the link of {0}")]
    SourceLink(HostName),
    /// The rack already has enough moves to fill its capped uplink.
    #[error("the moves ahead of it fill the uplink of rack {0}")]
    RackUplink(String),
    /// The destination already has as many senders as it seems able to take.
    #[error("other hosts fill the link of {0}")]
    DestinationLink(HostName),
    /// A move to the destination is already waiting for space there.
    #[error("{0} has no space left for the moves that it is receiving")]
    DestinationFull(HostName),
    /// The move is ready, and waits for the other disks of its VM.
    #[error("the other disks of its VM are not ready")]
    Siblings,
    /// The move is ready, and waits for the machine of its VM to migrate.
    #[error("it waits for its VM to migrate")]
    Machine,
    /// No host can take the disk. The text is that of a [`super::NoPlace`].
    #[error("no host can take it: {0}")]
    NoDestination(String),
    /// Likewise, but only because of [what the disk's machine needs](super::NoPlace::is_tied).
    #[error("no host can take it: {0}")]
    Tied(String),
    /// No host can take the standby. The text is that of a [`super::NoPlace`].
    #[error("no host can take its standby: {0}")]
    NoStandbyHost(String),
    /// What was planned for the disk could not be carried out.
    #[error("{0}")]
    Refused(String),
}

impl Wait {
    /// Whether the move waits only because others go first.
    pub fn is_for_its_turn(&self) -> bool {
        matches!(
            self,
            Self::SourceLink(_) | Self::RackUplink(_) | Self::DestinationLink(_)
        )
    }

    /// Whether the wait lasts until a host returns or an operator acts, and no move's alert covers it.
    pub fn is_obstacle(&self) -> bool {
        matches!(
            self,
            Self::NoDestination(_)
                | Self::Tied(_)
                | Self::NoStandbyHost(_)
                | Self::SourceDown(_)
                | Self::NotServed(_)
        )
    }
}

impl Job {
    /// Whether the move would take a whole link if it could. A background move that has copied its
    /// disk once goes after those that have not, so it does not count.
    pub fn is_copying(&self) -> bool {
        self.stage == MoveStage::Copying && !(self.background && self.is_copied)
    }
}

impl Site {
    /// Whether new copies may be placed on the host.
    pub fn is_open(&self) -> bool {
        self.up && !self.cordoned && !self.evacuating
    }

    /// How much further copies may take on the host.
    pub fn room_bytes(&self) -> u64 {
        self.space.room_bytes()
    }

    /// Whether a new disk's image of `data_bytes` fits on one of this host's drives.
    pub fn has_room_for(&self, data_bytes: u64) -> bool {
        let need = Need {
            data_bytes,
            size_bytes: data_bytes,
            is_active: true,
        };
        self.space.can_take(std::iter::once((DiskId::nil(), need)))
    }

    /// Whether this host, whose name is `host`, has room for copies of all of `disks`.
    pub fn can_take(&self, host: &HostName, disks: &[&Disk]) -> bool {
        let coming = disks.iter().filter(|it| it.standby.as_ref() != Some(host));
        (self.space).can_take(coming.map(|disk| (disk.id, disk.need_on(host))))
    }

    /// Records on this host, whose name is `host`, that a copy of `disk` is coming. A standby there needs nothing.
    pub fn promise(&mut self, host: &HostName, disk: &Disk) {
        if disk.standby.as_ref() != Some(host) {
            self.space.promise(disk.id, disk.need_on(host));
        }
    }
}

impl Sites {
    /// Whether an evacuation is being prepared for `host`.
    pub fn is_preparing(&self, host: &HostName) -> bool {
        (self.hosts.get(host)).is_some_and(|site| site.preparation.is_some())
    }

    /// Frees the space that is promised to the move of `disk`.
    pub fn release(&mut self, disk: &Disk) {
        if let Some(site) = (disk.job.as_ref()).and_then(|job| self.hosts.get_mut(&job.to)) {
            site.space.release(disk.id);
        }
    }

    /// Promises the move of `disk` its space.
    pub fn promise(&mut self, disk: &Disk) {
        if let Some(job) = &disk.job
            && let Some(site) = self.hosts.get_mut(&job.to)
        {
            site.promise(&job.to, disk);
        }
    }

    /// The rack whose cap applies between two hosts, and that cap.
    pub fn cap_between(&self, from: &HostName, to: &HostName) -> Option<(&str, u64)> {
        let rack = &self.hosts.get(from)?.rack;
        let cap = *self.rack_uplinks.get(rack)?;
        (self.hosts.get(to)?.rack != *rack).then_some((rack, cap))
    }
}

impl Disk {
    /// Whether a move to `host` would keep the standby from returning. It would either take the
    /// standby's new place, or be a promotion, during which no standby is replaced.
    pub(super) fn would_hold_up_returning_standby(&self, host: &HostName) -> bool {
        let home = self.standby_home.as_ref();
        home.is_some_and(|home| home == host || self.standby.as_ref() == Some(host))
    }

    /// Whether `host` has lately failed the disk, or is slow for it.
    pub fn shuns(&self, host: &HostName) -> bool {
        self.abandoned.contains(host) || self.wants.needs.avoided.contains(host)
    }

    /// The hosts that the cost of a place for the disk depends on.
    pub fn related_hosts(&self) -> impl Iterator<Item = &HostName> {
        let copies = [&self.owner].into_iter().chain(&self.standby);
        copies.chain(self.preferred_hosts())
    }

    /// The hosts that have a stale copy, a disk of the same VM or the planned move.
    pub(super) fn preferred_hosts(&self) -> impl Iterator<Item = &HostName> {
        let seeds = self.seeds.iter().map(|(host, _)| host);
        (seeds.chain(&self.siblings)).chain(self.job.iter().map(|job| &job.to))
    }

    /// The load that the guest puts on its host's device, expressed as the bytes per second of a
    /// plain copy that would cost the same.
    pub fn load(&self) -> f64 {
        self.write_bytes_per_second as f64
            + self.writes_per_second as f64 * WRITE_COST_BYTES
            + self.flushes_per_second as f64 * FLUSH_COST_BYTES
    }

    /// How much more data the disk has than any copy of it on `host`.
    pub fn bytes_needed_on(&self, host: &HostName) -> u64 {
        if self.standby.as_ref() == Some(host) {
            return 0;
        }
        let seed = self.seeds.iter().find(|(seed_host, _)| seed_host == host);
        self.allocated_bytes
            .saturating_sub(seed.map_or(0, |(_, bytes)| *bytes))
    }

    /// What a copy of the disk asks of the drives of `host`.
    pub fn need_on(&self, host: &HostName) -> Need {
        let is_queued = |job: &Job| job.to == *host && job.stage == MoveStage::Queued;
        Need {
            data_bytes: self.allocated_bytes.max(self.thick_bytes),
            size_bytes: self.wants.needs.largest_disk_bytes,
            is_active: !self.job.as_ref().is_some_and(is_queued),
        }
    }

    /// Whether the disk's move goes to its standby, which is on the owner's host afterwards.
    pub fn is_promoted(&self) -> bool {
        (self.job.as_ref()).is_some_and(|job| self.standby.as_ref() == Some(&job.to))
    }

    /// Whether an evacuation promotes the disk, and so must then replace the standby that it leaves behind.
    pub fn leaves_standby_behind(&self) -> bool {
        self.order.is_some_and(|it| !it.keeps_standbys) && self.home.is_none() && self.is_promoted()
    }

    /// How much a move to `host` would have to send.
    pub fn bytes_to_reach(&self, host: &HostName) -> u64 {
        let is_standby = self.standby.as_ref() == Some(host);
        (self.standby_lacks.filter(|_| is_standby)).unwrap_or(self.allocated_bytes)
    }

    /// How much must still be sent to move the disk.
    pub fn bytes_remaining(&self) -> u64 {
        self.job
            .as_ref()
            .map_or(self.allocated_bytes, |job| job.bytes_remaining)
    }
}
