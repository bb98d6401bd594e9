//! All that must be decided once about a disk.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::attachments::Attachments;
use crate::ids::{CopyId, DiskId, DiskName, Epoch, HostName, MoveId, Position};
use crate::lineage::Resumed;

/// For people and for retention. No promise rests on it.
pub type UnixSeconds = u64;

/// Agents send it to each other in a format without field names, so no field may ever be skipped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskRecord {
    pub id: DiskId,
    pub name: DiskName,
    /// Disks with the same label move to one host, and hand over together.
    pub vm: Option<String>,
    /// Rises with every change, so that old news can be told from new.
    pub version: u64,
    /// For an import, 0 until the first claim.
    pub size_bytes: u64,
    /// What the first copy is made from.
    pub origin: Origin,
    pub epoch: Epoch,
    /// The epoch since which no acknowledged write can have been lost.
    #[serde(rename = "unbroken_since")]
    pub no_loss_since: Epoch,
    pub owner: CopyLocation,
    /// The one move under way.
    pub moving: Option<Move>,
    pub standby: Option<Standby>,
    /// A new copy on the owner's host, to be filled from the standby and take the place of one that
    /// is lost. It lasts only as long as the standby is listed as in sync.
    #[serde(default)]
    pub rebuilding: Option<CopyLocation>,
    pub retired: Vec<Retired>,
    /// The registry's generation in which this was made anew from a host's report, if it ever was.
    #[serde(default)]
    pub rebuilt_in: Option<u64>,
    /// The owner's copy has held every epoch from this one on. Older versions did not record it.
    #[serde(default)]
    pub owner_since: Option<Epoch>,
    /// After a restore: the replicas that may have taken the disk from the recorded owner without
    /// the registry's knowledge. While any is listed, no epoch is given out.
    #[serde(default)]
    #[serde(rename = "rivals")]
    pub possible_owners: Vec<CopyLocation>,
    /// Where the latest restored registry carried on from, once it has.
    #[serde(default)]
    pub resumed: Option<Resumed>,
    /// The hosts that keep a socket for the disk's guest, whoever owns it. A host whose attachment
    /// was fenced keeps its socket until it is detached, so that its guest gets errors and does
    /// not hang.
    #[serde(default)]
    pub attached: Vec<HostName>,
    /// Read this through [`DiskRecord::attachments`], which also understands older records.
    #[serde(default)]
    pub attachments: Attachments,
    /// The tombstone. The record stays until every holder has released its copy.
    pub deleted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    Zeroes,
    /// The copy that adopts this file in place. The file is never deleted.
    Import {
        copy: CopyId,
        path: PathBuf,
        /// The operator has said that the file is raw, even if it looks like another format.
        #[serde(default)]
        is_declared_raw: bool,
    },
    /// A standby's point or a stale copy of another disk, on the same host.
    Recovery {
        from: CopyId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyLocation {
    pub host: HostName,
    pub copy: CopyId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    pub id: MoveId,
    /// The standby's own holder, if the move goes to the standby's host.
    pub to: CopyLocation,
    /// What the old owner's bytes will be called, if they become the standby.
    pub successor: CopyId,
    /// Until it is admitted, the move is queued.
    pub admitted: bool,
    /// Set by `--hold`, and cleared for good when the move is let go.
    pub held: bool,
    /// A promotion: an in-sync standby may take the disk from an owner that is silent.
    #[serde(rename = "may_seize")]
    pub may_fail_over: bool,
    pub limit_bytes_per_second: Option<u64>,
    pub give_up_seconds: u64,
    pub evacuation: Option<String>,
    /// Among the moves that share a link, the lowest goes first.
    pub rank: u64,
    pub started_at: UnixSeconds,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Completed(MoveStats),
    /// With a cause, unless the move's end was asked for.
    Aborted(Option<String>),
    Failed(String),
}

/// What a move cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveStats {
    pub passes: u64,
    pub bytes_sent: u64,
    pub pause_micros: u64,
}

impl MoveStats {
    /// Each figure only ever rises, so of two accounts the higher is the later.
    #[must_use]
    pub fn higher(self, other: Self) -> Self {
        Self {
            passes: self.passes.max(other.passes),
            bytes_sent: self.bytes_sent.max(other.bytes_sent),
            pause_micros: self.pause_micros.max(other.pause_micros),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standby {
    #[serde(rename = "holder")]
    pub location: CopyLocation,
    pub mode: Mode,
    /// While this is set, the standby holds every acknowledged write, and has this position at
    /// least. Every change of epoch clears it.
    pub in_sync_from: Option<Position>,
    /// Takes the holder's place once it has a point.
    pub replacement: Option<CopyLocation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Async,
    Sync,
}

/// A copy that will never serve again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retired {
    #[serde(rename = "holder")]
    pub location: CopyLocation,
    /// The last epoch that it owned. An abandoned replica has none, and its bytes match no
    /// point of the disk.
    pub owned: Option<Epoch>,
    pub since: UnixSeconds,
    /// The tombstone for this copy: its host may now delete it.
    pub discard: bool,
    /// Set if the copy may hold flushed writes that the owner lacks. Such a copy does not expire,
    /// and is not reused as a seed. Only an operator can discard it. This stays set afterwards, as
    /// the proof that an operator did.
    #[serde(default)]
    pub kept: Option<KeepReason>,
}

impl Retired {
    /// Whether the copy is still there, and may expire or be reused as a seed.
    pub fn is_expendable(&self) -> bool {
        !self.discard && self.kept.is_none()
    }
}

/// Why a retired copy may hold flushed writes that the disk's owner lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeepReason {
    /// An operator removed its host, while no other copy was known to have all of its writes.
    HostRemoved,
    /// The disk was deleted while its host was down.
    DeletedWhileAway,
    /// It won an epoch that a restored registry gave to another copy as well.
    Diverged,
    /// It is a replica that has got further than a rolled-back owner, or was dropped before the
    /// owner could rule that out.
    AheadOfOwner,
}

/// Who owned a disk at one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerEpoch {
    pub owner: CopyId,
    pub epoch: Epoch,
    #[serde(rename = "unbroken_since")]
    pub no_loss_since: Epoch,
}

/// The part that a record gives a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Owner,
    /// A move's destination, or a copy that is being rebuilt.
    Incoming,
    /// Also a replacement, and a standby that is being promoted.
    Standby,
    Retired,
    Discarded,
}

impl DiskRecord {
    pub fn new(
        id: DiskId,
        name: DiskName,
        size_bytes: u64,
        origin: Origin,
        owner: CopyLocation,
    ) -> Self {
        Self {
            id,
            name,
            vm: None,
            version: 0,
            size_bytes,
            origin,
            epoch: Epoch::UNINITIALIZED,
            no_loss_since: Epoch::UNINITIALIZED,
            owner,
            moving: None,
            standby: None,
            rebuilding: None,
            retired: Vec::new(),
            rebuilt_in: None,
            owner_since: Some(Epoch::UNINITIALIZED),
            possible_owners: Vec::new(),
            resumed: None,
            attached: Vec::new(),
            attachments: Attachments::default(),
            deleted: false,
        }
    }

    /// Every copy, once. A queued move's destination holds none yet.
    pub fn copies(&self) -> impl Iterator<Item = (&CopyLocation, Role)> {
        let owner = (!self.deleted).then_some((&self.owner, Role::Owner));
        let standbys = self
            .standby_locations()
            .map(|location| (location, Role::Standby));
        let incoming = self
            .moving
            .iter()
            .filter(|job| job.admitted && !self.is_promotion(job));
        let retired = self.retired.iter().map(|retired| {
            (
                &retired.location,
                if retired.discard {
                    Role::Discarded
                } else {
                    Role::Retired
                },
            )
        });
        let incoming = incoming.map(|job| &job.to).chain(&self.rebuilding);
        let incoming = incoming.map(|location| (location, Role::Incoming));
        owner
            .into_iter()
            .chain(standbys)
            .chain(incoming)
            .chain(retired)
    }

    /// The hosts whose orders carry this record. One may come twice.
    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        self.copies()
            .map(|(location, _)| &location.host)
            .chain(&self.attached)
    }

    /// Which guests may use the disk.
    pub fn attachments(&self) -> Attachments {
        if self.attachments.is_unused() {
            return Attachments::from_unnumbered(&self.attached);
        }
        self.attachments.clone()
    }

    pub fn role(&self, copy: CopyId) -> Option<Role> {
        self.copies()
            .find(|(location, _)| location.copy == copy)
            .map(|(_, role)| role)
    }

    /// The retired copies that only an operator may discard, each with the reason for that.
    pub fn kept_copies(&self) -> impl Iterator<Item = (&Retired, KeepReason)> {
        let present = self.retired.iter().filter(|retired| !retired.discard);
        present.filter_map(|retired| Some((retired, retired.kept?)))
    }

    /// Why `copy` is kept until an operator discards it, if it is.
    pub fn keep_reason(&self, copy: CopyId) -> Option<KeepReason> {
        self.kept_copies()
            .find(|(retired, _)| retired.location.copy == copy)
            .map(|(_, reason)| reason)
    }

    pub fn owner_epoch(&self) -> OwnerEpoch {
        OwnerEpoch {
            owner: self.owner.copy,
            epoch: self.epoch,
            no_loss_since: self.no_loss_since,
        }
    }

    pub fn standby_locations(&self) -> impl Iterator<Item = &CopyLocation> {
        self.standby
            .iter()
            .flat_map(|standby| std::iter::once(&standby.location).chain(&standby.replacement))
    }

    /// The copies that the owner mirrors to.
    pub fn replicas(&self) -> impl Iterator<Item = &CopyLocation> {
        let job = self
            .moving
            .iter()
            .filter(|job| job.admitted && !self.is_promotion(job));
        self.standby_locations().chain(job.map(|job| &job.to))
    }

    /// The standby, if it is listed as holding every acknowledged write.
    pub fn in_sync(&self) -> Option<&CopyLocation> {
        self.standby
            .as_ref()
            .filter(|standby| standby.in_sync_from.is_some())
            .map(|standby| &standby.location)
    }

    pub fn is_rebuilding(&self, copy: CopyId) -> bool {
        self.rebuilding
            .as_ref()
            .is_some_and(|location| location.copy == copy)
    }

    /// Whether `job` goes to the standby, so that the two copies will swap roles.
    pub fn is_promotion(&self, job: &Move) -> bool {
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.location == job.to)
    }

    /// The image's path, if `copy` adopted a file of the operator's.
    pub fn imported_path(&self, copy: CopyId) -> Option<&PathBuf> {
        match &self.origin {
            Origin::Import {
                copy: adopter,
                path,
                ..
            } if *adopter == copy => Some(path),
            _ => None,
        }
    }

    /// Whether nothing is left of a deleted disk, so that its record can go.
    pub fn is_gone(&self) -> bool {
        self.deleted && self.retired.is_empty()
    }
}
