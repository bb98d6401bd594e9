//! The disk record, which is the registry's entry for one disk, and the types of its fields.
//!
//! This module only reads records. The rules that change them are in the `rules` module.

mod moves;
mod replicas;
mod retired;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_version::Ignored;

pub use self::moves::{Move, MoveStats, Outcome};
pub use self::replicas::{Replica, ReplicaPurpose, ReplicaStage, Standby};
pub use self::retired::{KeepReason, Retired};
use crate::attachments::Attachments;
use crate::backups::Backup;
use crate::gaps::Gaps;
use crate::ids::{CopyId, CutId, DiskId, DiskName, Epoch, HostName, Position};
use crate::io_limits::IoLimits;
use crate::memory::{LastStop, Reliance};
use crate::provisioning::Provisioning;
use crate::roll_call::RecordMark;
use crate::runs::RunId;
use crate::snapshots::Snapshots;

/// Wall-clock time, in seconds since 1970. It is shown to people and decides when retired copies
/// expire. No safety promise depends on it.
pub type UnixSeconds = u64;

/// Everything about one disk that all hosts must agree on: who owns it, where its other copies are,
/// and which guests may use it.
///
/// A controller changes a record by calling [`DiskRecord::apply`] and storing the result with a
/// compare-and-swap. Agents hold cached versions, which may be of any age. These things stay true:
///
/// - The epoch never falls, and no two copies own the disk in the same epoch.
/// - A copy has one role at a time.
/// - At most one move is under way, and there is at most one standby.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskRecord {
    /// The disk's permanent identity.
    pub id: DiskId,
    /// The name by which operators and guests refer to the disk.
    pub name: DiskName,
    /// The label of the disk's virtual machine. Disks with the same label move to one host, and
    /// hand over together.
    pub vm: Option<String>,
    /// Rises with every change, so that an older record can be told from a newer one.
    pub version: u64,
    /// The disk's size. For an import it is 0 until the owner's first claim reports the file's
    /// size.
    pub size_bytes: u64,
    /// What the first copy is made from.
    pub origin: Origin,
    /// The newest epoch that any copy has won.
    pub epoch: Epoch,
    /// The epoch since which no acknowledged write can have been lost.
    pub no_loss_since: Epoch,
    /// The only copy that may claim an epoch and serve guests.
    pub owner: CopyLocation,
    /// The move that is queued or under way, if there is one.
    pub moving: Option<Move>,
    /// The disk's standby, if it has one.
    pub standby: Option<Standby>,
    /// A new copy on the owner's host, which is filled from the standby and then replaces an
    /// owner's copy that was lost. It is discarded if the standby stops being listed as in sync, or
    /// is found to differ.
    pub rebuilding: Option<CopyLocation>,
    /// The copies that no longer have a role, and whose hosts have not yet deleted them.
    pub retired: Vec<Retired>,
    /// The copies that a verification has found to differ from their owner, until they are retired.
    #[serde(default)]
    pub differences: Vec<Difference>,
    /// The owner's copy has held every epoch from this one on.
    pub owner_since: Epoch,
    /// The registry's generation in which a roll call last settled this record, or in which the
    /// record was made. In any other generation the record may have been rolled back, so it is
    /// neither changed nor shown to agents.
    pub generation: u64,
    /// Set if the last roll call confirmed no owner, to the version that the record had before.
    pub provisional: Option<RecordMark>,
    /// Set from when a roll call approves the owner until the next epoch is won. The value is the
    /// owner's [`crate::Answer::doubt`], so the approval does not outlast a second reboot.
    pub approved: Option<u64>,
    /// A position that the disk is known to have reached. An owner below it was rolled back.
    pub reached: Position,
    /// The positions that the disk's owners may have skipped.
    pub gaps: Gaps,
    /// The hosts that keep a socket for the disk's guest, whoever owns it. A host whose attachment
    /// was fenced keeps its socket until it is detached, so that its guest gets errors and does
    /// not hang.
    pub attached: Vec<HostName>,
    /// Which guests may use the disk, and which have been fenced.
    pub attachments: Attachments,
    /// The limits on guests' I/O, which every owner enforces.
    #[serde(default, skip_serializing_if = "IoLimits::is_unlimited")]
    pub io_limits: IoLimits,
    /// Whether the disk's copies take their space ahead of time.
    #[serde(default, skip_serializing_if = "Provisioning::is_thin")]
    pub provisioning: Provisioning,
    /// The backups that are open or that a later one may be based on, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backups: Vec<Backup>,
    /// The disk's snapshots.
    #[serde(default, skip_serializing_if = "Snapshots::is_empty")]
    pub snapshots: Snapshots,
    /// The disk's tombstone. The record stays until every host has deleted and released its copy.
    pub deleted: bool,
    /// Whether the disk was deleted while its record was provisional, and so may have lacked some of its copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_deleted_in_doubt: bool,
    /// Set while the owner is written off, if `epoch` and the owner's host are not the last that the
    /// disk is known to have had. See [`DiskRecord::last_known_owner`].
    #[serde(default)]
    pub known_owner: Option<(Epoch, HostName)>,
    /// While the record is provisional, the destination of a move that was forgotten before that copy's host had
    /// answered. It has no role, but it may be the disk's last copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unheard_destination: Option<CopyLocation>,
    /// If the disk's VM is protected as a unit, these are the disks of that unit, including this one.
    /// Their standbys belong on one host, and have points in common. The list outlasts a standby that
    /// is lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub protected_with: Vec<DiskId>,
    /// Version 9 has stored this, and nothing uses it any more.
    #[serde(default, skip_serializing)]
    pub lineage: Ignored,
    /// The registry's generation in which the disk was created, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_in: Option<u64>,
    /// The hosts that were detached while they might still have a guest of the disk, unless they have since said that
    /// they have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub abandoned: Vec<HostName>,
    /// Version 11 has stored this, and nothing uses it any more.
    #[serde(default, skip_serializing)]
    pub outdated_stops: Ignored,
    /// The latest run that has ended with a guest on vhost-user, and where that guest was last seen. Memory from this
    /// run or an earlier one must suit that, on whichever host it is restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_stop: Option<(RunId, LastStop)>,
    /// What the holder's guest may rely on, for a successor whose memory does not show that. A late word of the
    /// holder's host names too old a session, which only refuses a sound guest.
    #[serde(default, skip_serializing_if = "Reliance::is_default")]
    pub reliance: Reliance,
    /// The standby that has missed the roll call of this generation, if the owner has answered it and was in no
    /// doubt. Any fence that only this standby has was then never confirmed, and it drops that before a failover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overruled_standby: Option<CopyId>,
    /// The size from before a growth, until the holder's host has said that its guest knows of that growth.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub told_size_bytes: Option<u64>,
}

/// The data that a disk's first copy starts with.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// The disk starts empty.
    Zeroes,
    /// A file that agents before version 10 use in place, and that later ones copy. Tidewater never deletes
    /// it. This becomes [`Origin::Raw`] once the copy has an image of its own.
    Import {
        /// The copy that may be using the file.
        copy: CopyId,
        /// The file's path on that copy's host.
        path: PathBuf,
        /// The operator has said that the file is raw, even if it looks like another format.
        is_declared_raw: bool,
    },
    /// The data comes from a standby's recovery point or a stale copy of another disk.
    Recovery {
        /// The copy to read, which is on the same host.
        from: CopyId,
    },
    /// The data is converted from a qcow2 image, which is only read.
    Qcow2 {
        /// The image's path on the first copy's host.
        path: PathBuf,
    },
    /// The data is that of another disk at one instant. The two are independent afterwards.
    Template {
        /// The disk to copy.
        disk: DiskId,
        /// Its name, by which its owner is looked up.
        name: DiskName,
        /// The snapshot to copy, if the instant is not to be the present.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        snapshot: Option<crate::SnapshotId>,
    },
    /// The data comes from a standby of another disk, at a common point of that disk's VM.
    CommonPoint {
        /// The standby to read, which is on the same host.
        from: CopyId,
        /// The common point, which that host must be holding open.
        cut: CutId,
    },
    /// The data is that of a raw image.
    Raw {
        /// The image's path on the first copy's host.
        path: PathBuf,
        /// The operator has said that the file is raw, even if it looks like another format.
        is_declared_raw: bool,
        /// The operator has given the file up, so that it is taken and not only read.
        is_moved: bool,
    },
    /// A client writes the data to an export of the first copy's host.
    Upload {
        /// How much it has announced.
        data_bytes: u64,
    },
}

/// One copy of a disk, and the host that stores it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyLocation {
    /// The host that stores the copy.
    pub host: HostName,
    /// The copy's id.
    pub copy: CopyId,
}

/// How closely a standby follows the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Guests do not wait for the standby, so it may lack their latest writes.
    Async,
    /// While the standby is in sync, a guest's write is acknowledged only after the standby has it.
    Sync,
}

/// A verification's finding that a replica differs from its owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Difference {
    /// The replica.
    pub replica: CopyLocation,
    /// The owner's host at that time.
    pub owner: HostName,
    /// The epoch in which the owner was told to send the blocks again, if it was. It forgets them if
    /// it crashes first, so only another verification shows that the repair was made.
    pub repaired_in: Option<Epoch>,
}

/// The role that a record gives to a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// The copy serves the disk, or may claim an epoch in order to do so.
    Owner,
    /// The copy is a move's destination, or is being rebuilt.
    Incoming,
    /// The copy is the standby, even during its promotion, or is the standby's replacement.
    Standby,
    /// The copy will never serve again, but its host must not delete it yet.
    Retired,
    /// The copy is retired, and its host may delete it.
    Discarded,
}

impl DiskRecord {
    /// Makes the record of an uninitialized disk, whose first copy `owner` has yet to be created.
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
            differences: Vec::new(),
            owner_since: Epoch::UNINITIALIZED,
            generation: 0,
            provisional: None,
            approved: None,
            reached: Position::default(),
            gaps: Gaps::default(),
            attached: Vec::new(),
            attachments: Attachments::default(),
            io_limits: IoLimits::default(),
            provisioning: Provisioning::Thin,
            backups: Vec::new(),
            snapshots: Snapshots::default(),
            deleted: false,
            was_deleted_in_doubt: false,
            known_owner: None,
            unheard_destination: None,
            protected_with: Vec::new(),
            lineage: Ignored,
            created_in: None,
            abandoned: Vec::new(),
            outdated_stops: Ignored,
            last_stop: None,
            reliance: Reliance::default(),
            overruled_standby: None,
            told_size_bytes: None,
        }
    }

    /// Returns each copy of the disk with its role. A queued move has no copy at its destination
    /// yet.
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
                if retired.discard && !retired.is_awaited {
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

    /// Returns the hosts whose orders include this record. A host may be returned more than once.
    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        self.copies()
            .map(|(location, _)| &location.host)
            .chain(&self.attached)
    }

    /// Returns whether the disk has a standby that [is excused](Standby::is_excused).
    pub fn has_excused_standby(&self) -> bool {
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.is_excused)
    }

    /// Returns the role of `copy`, or `None` if the record does not list it.
    pub fn role(&self, copy: CopyId) -> Option<Role> {
        self.copies()
            .find(|(location, _)| location.copy == copy)
            .map(|(_, role)| role)
    }

    /// Returns whether `copy` has a role other than a retired one, or is the destination of a queued
    /// move. Such a copy must never be deleted.
    pub fn is_in_use(&self, copy: CopyId) -> bool {
        matches!(
            self.role(copy),
            Some(Role::Owner | Role::Incoming | Role::Standby)
        ) || self.moving.as_ref().is_some_and(|job| job.to.copy == copy)
    }

    /// Returns the retired copies whose images a return is likely to take over.
    pub fn tracked_retired_copies(&self) -> impl Iterator<Item = CopyId> {
        let tracked = |retired: &&Retired| retired.is_tracked && retired.is_expendable();
        (self.retired.iter().filter(tracked)).map(|retired| retired.location.copy)
    }

    /// Returns the retired copies that only an operator may discard, each with the reason for that.
    pub fn kept_copies(&self) -> impl Iterator<Item = (&Retired, KeepReason)> {
        let present = self.retired.iter().filter(|retired| !retired.discard);
        present.filter_map(|retired| Some((retired, retired.kept?)))
    }

    /// Returns why `copy` is kept until an operator discards it, if it is.
    pub fn keep_reason(&self, copy: CopyId) -> Option<KeepReason> {
        self.kept_copies()
            .find(|(retired, _)| retired.location.copy == copy)
            .map(|(_, reason)| reason)
    }

    /// Returns whether `host` has an image that a new replica there may overwrite.
    pub fn has_seed_on(&self, host: &HostName) -> bool {
        (self.retired.iter()).any(|it| it.is_seed() && it.location.host == *host)
    }

    /// Returns the entry of `copy`, if it is retired.
    pub fn retired_copy(&self, copy: CopyId) -> Option<&Retired> {
        let mut retired = self.retired.iter();
        retired.find(|retired| retired.location.copy == copy)
    }

    /// Returns the last epoch in which, as far as this record knows, the retired `copy` was the
    /// owner.
    pub(crate) fn last_epoch_of(&self, copy: CopyId) -> Epoch {
        let owned = self.retired_copy(copy).and_then(|retired| retired.owned);
        owned.unwrap_or_default()
    }

    /// Returns whether the owner's copy has been given up for lost, and replaced by one that does
    /// not exist.
    pub fn is_written_off(&self) -> bool {
        self.owner_since > self.epoch
    }

    /// Returns whether a roll call has found no host that has ever owned the disk. Either its creation was cut short,
    /// or it was used after the registry's state was saved, and is now lost or out of reach.
    pub fn has_no_known_owner(&self) -> bool {
        self.is_written_off() && self.last_known_owner().0 == Epoch::UNINITIALIZED
    }

    /// Returns the last epoch that a host is known to have won, and that host. If no host is known
    /// to have owned the disk, the epoch is 0, which nobody ever wins.
    ///
    /// This is what operators are shown. It decides nothing.
    pub fn last_known_owner(&self) -> (Epoch, &HostName) {
        match &self.known_owner {
            Some((epoch, host)) => (*epoch, host),
            None => (self.epoch, &self.owner.host),
        }
    }

    /// Returns whether `host` may send requests to the owner without a guest's certificate.
    pub fn trusts(&self, host: &str) -> bool {
        let was_found = |copy| self.retired_copy(copy).is_some_and(|old| old.was_found);
        let holders = self.copies().filter(|(at, _)| !was_found(at.copy));
        let mut hosts = holders.map(|(at, _)| &at.host).chain(&self.attached);
        hosts.any(|named| named.as_str() == host)
    }

    /// Returns whether the standby must keep a point in common with the standbys of other disks.
    pub fn needs_common_point(&self) -> bool {
        self.protected_with.len() > 1
    }

    /// Returns the retired standbys that guests may still be waiting for.
    pub fn awaited_copies(&self) -> impl Iterator<Item = &CopyLocation> {
        let awaited = self.retired.iter().filter(|retired| retired.is_awaited);
        awaited.map(|retired| &retired.location)
    }

    /// Returns whether `copy` is one of the [`DiskRecord::awaited_copies`].
    pub fn is_awaited(&self, copy: CopyId) -> bool {
        self.awaited_copies().any(|at| at.copy == copy)
    }

    /// Returns whether the standby on `host` is being promoted, and must wait for the rest of its VM.
    pub fn holds_failover_to(&self, host: &HostName) -> bool {
        let is_held = |job: &Move| job.may_fail_over && job.held && job.to.host == *host;
        self.moving.as_ref().is_some_and(is_held)
    }

    /// Returns the disk's move, unless that is only a background move.
    pub fn foreground_move(&self) -> Option<&Move> {
        self.moving.as_ref().filter(|job| !job.background)
    }

    /// Returns the standby, if it is listed as holding every acknowledged write.
    pub fn in_sync(&self) -> Option<&CopyLocation> {
        self.standby
            .as_ref()
            .filter(|standby| standby.in_sync_from.is_some())
            .map(|standby| &standby.location)
    }

    /// Returns whether `copy` is being rebuilt from the standby.
    pub fn is_rebuilding(&self, copy: CopyId) -> bool {
        self.rebuilding
            .as_ref()
            .is_some_and(|location| location.copy == copy)
    }

    /// Returns whether `job` goes to the standby, so that the owner and the standby will exchange
    /// roles.
    pub fn is_promotion(&self, job: &Move) -> bool {
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.location == job.to)
    }

    /// Returns the disk's move, if that is a promotion which waits for the standby to be compared with the owner.
    pub fn queued_promotion(&self) -> Option<&Move> {
        (self.moving.as_ref()).filter(|job| !job.admitted && self.is_promotion(job))
    }

    /// Returns whether the standby `copy` is to take over a former owner's image, and so needs no
    /// seeding. The record says so only until that former owner has been released.
    pub fn inherits_point(&self, copy: CopyId) -> bool {
        self.retired.iter().any(|retired| {
            retired.successor == Some(copy) && self.imported_path(retired.location.copy).is_none()
        })
    }

    /// Returns the path of the imported file, if `copy` may be using it in place.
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

    /// Returns whether the disk is still being created, from data that takes a while to copy.
    pub fn is_being_filled(&self) -> bool {
        let is_copied = matches!(
            self.origin,
            Origin::Import { .. }
                | Origin::Raw { .. }
                | Origin::Qcow2 { .. }
                | Origin::Template { .. }
                | Origin::Upload { .. }
        );
        is_copied && self.epoch == Epoch::UNINITIALIZED && !self.deleted
    }

    /// Returns whether the disk is deleted and has no copy left, so that its record can be removed.
    pub fn is_gone(&self) -> bool {
        self.deleted && self.retired.is_empty()
    }
}
