//! A disk's snapshots, and the rules by which its record and its copies agree on them.
//!
//! ```text
//! Begin ──▶ being taken ──Confirm──▶ taken ──Delete──▶ tombstone ──Prune──▶ gone
//!               └──Expire──▶ gone          ▲
//!                       forgotten ──Adopt──┘
//! ```
//!
//! Invariant: a copy releases a snapshot only if the record [disowns](DiskRecord::disowns_snapshot) it, and a record
//! disowns no snapshot that it may merely have forgotten.
//!
//! Say that `monday` is taken after the registry's last backup, and that the registry is then restored. The record lacks
//! `monday`, but it is of a later generation and has no tombstone for it. So the owner keeps `monday` and reports it, and
//! the record adopts it. Had an operator deleted it, the tombstone would have stayed until every copy had acted on it.
//!
//! The record does not say which copies hold a snapshot. Their reports do.

use serde::{Deserialize, Serialize};

use crate::ids::{CopyId, SnapshotId, SnapshotName};
use crate::record::{DiskRecord, UnixSeconds};
use crate::refusal::{Refusal, require};
use crate::roll_call::RecordMark;

/// The most snapshots that can be taken of one disk.
pub const SNAPSHOTS_MAX: usize = 256;
/// The most that a record lists. A restored one may still list those that were deleted to make room for forgotten ones.
const LISTED_MAX: usize = 2 * SNAPSHOTS_MAX;

/// One instant of a disk. Each copy that holds it stores this with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// Tells this snapshot from others that have had its name. The disks that were taken together share it.
    pub id: SnapshotId,
    /// The name that the operator gave it.
    pub name: SnapshotName,
    /// When it was ordered.
    pub taken_at: UnixSeconds,
    /// The disk's size at the instant.
    pub size_bytes: u64,
    /// How many disks were taken together.
    pub disks: u32,
    /// The version of the record that first listed it.
    pub listed: RecordMark,
}

/// What a record says of its disk's snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshots {
    /// Those that an owner has held durably, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub taken: Vec<Snapshot>,
    /// Those that the owner has been asked to take. No operator has been told of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending: Vec<Snapshot>,
    /// The tombstones, oldest first, each with the version of the record that made it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted: Vec<(SnapshotId, RecordMark)>,
    /// The copies that a roll call has merely found, and whose snapshots were adopted while they could prove themselves.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub believed: Vec<CopyId>,
}

/// A change to a record's snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotChange {
    /// Lists a snapshot that is to be taken, in place of any unfinished attempt with its name.
    Begin {
        /// See [`Snapshot::id`].
        id: SnapshotId,
        /// See [`Snapshot::name`].
        name: SnapshotName,
        /// See [`Snapshot::disks`].
        disks: u32,
    },
    /// Records that the owner holds a pending snapshot durably.
    Confirm {
        /// The snapshot.
        id: SnapshotId,
        /// The copy that has taken it. One that has lost the disk since may have writes that the disk never had.
        owner: CopyId,
        /// See [`Snapshot::size_bytes`].
        size_bytes: u64,
    },
    /// Drops a pending snapshot that nobody waits for any more.
    Expire(SnapshotId),
    /// Has every copy release a snapshot.
    Delete(SnapshotId),
    /// Drops the tombstones that were made in this version of the record or before. Every copy has acted on it.
    Prune(RecordMark),
    /// Lists a snapshot that a copy holds, and that this record has [forgotten](DiskRecord::has_forgotten_snapshot).
    Adopt(Snapshot),
    /// Adds a copy to [`Snapshots::believed`].
    Believe(CopyId),
}

/// What one copy reports of its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotReport {
    /// The record that the copy has acted on wholly. It has released all that this disowns, and will come to hold
    /// none that this does not want. It is absent if that record says nothing of snapshots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<RecordMark>,
    /// The snapshots that the copy holds whole and durably, in the order of their ids.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held: Vec<SnapshotId>,
    /// Those of them that the record has forgotten.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forgotten: Vec<Snapshot>,
    /// The listed snapshots that the copy lacks and will not be sent, each with a clause that follows "because".
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<(SnapshotId, String)>,
    /// Those that it holds, that may have wrong or missing blocks, and that no other copy will send it anew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub damaged: Vec<SnapshotId>,
    /// The space that the snapshots take beside the image.
    #[serde(default)]
    pub bytes: u64,
    /// Whether the copy could not read its snapshots yet, so that it may hold any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unread: bool,
    /// What keeps the owner from beginning the disk's latest revert.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revert_room: Option<crate::RevertRoom>,
}

impl SnapshotReport {
    /// The report of `copy`, which has acted on `record` if on any, holds `stored` in `bytes`, and has `given_up` others.
    pub fn new(
        record: Option<&DiskRecord>,
        copy: CopyId,
        stored: &[Snapshot],
        given_up: &[(SnapshotId, String)],
        bytes: u64,
    ) -> Self {
        let mut held = Vec::from_iter(stored.iter().map(|it| it.id));
        held.sort_unstable();
        let Some(record) = record else {
            return Self {
                held,
                bytes,
                ..Self::default()
            };
        };
        let lacking =
            (record.snapshots.taken.iter()).filter(|it| held.binary_search(&it.id).is_err());
        // Only replicas are sent snapshots.
        let unreceived = (record.owner.copy == copy)
            .then_some("it had not received that when it took the disk over");
        let lost = lacking.filter_map(|it| {
            let why = given_up.iter().find(|(id, _)| *id == it.id);
            let why = why.map(|(_, why)| why.as_str()).or(unreceived)?;
            Some((it.id, why.to_owned()))
        });
        let forgotten = stored.iter().filter(|it| record.has_forgotten_snapshot(it));
        Self {
            as_of: (!record.snapshots.is_empty()).then(|| record.mark()),
            forgotten: forgotten.cloned().collect(),
            lost: lost.collect(),
            held,
            bytes,
            ..Self::default()
        }
    }

    /// Returns whether there is nothing to report.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether the copy holds this snapshot.
    pub fn holds(&self, id: SnapshotId) -> bool {
        self.held.binary_search(&id).is_ok()
    }
}

impl Snapshots {
    /// Returns whether the record says nothing of snapshots.
    pub fn is_empty(&self) -> bool {
        self.taken.is_empty() && self.pending.is_empty() && self.deleted.is_empty()
    }

    /// Returns whether this snapshot has a tombstone.
    pub fn is_deleted(&self, id: SnapshotId) -> bool {
        self.deleted.iter().any(|(deleted, _)| *deleted == id)
    }

    fn insert(&mut self, snapshot: Snapshot) {
        let place = (self.taken).partition_point(|it| it.listed <= snapshot.listed);
        self.taken.insert(place, snapshot);
    }

    fn remove_pending(&mut self, id: SnapshotId) -> Option<Snapshot> {
        let place = self.pending.iter().position(|it| it.id == id)?;
        Some(self.pending.remove(place))
    }
}

impl DiskRecord {
    /// Returns the snapshot with this id, if it has been taken.
    pub fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.taken.iter().find(|it| it.id == id)
    }

    /// Returns the snapshot with this name, if it has been taken.
    pub fn snapshot_named(&self, name: &SnapshotName) -> Option<&Snapshot> {
        self.snapshots.taken.iter().find(|it| it.name == *name)
    }

    /// Returns whether a copy may begin to take or to receive this snapshot.
    pub fn wants_snapshot(&self, id: SnapshotId) -> bool {
        self.snapshot(id).is_some()
            || self.snapshots.pending.iter().any(|it| it.id == id)
            || self.is_reverting_to(id)
    }

    /// A revert that is done again may go back to a snapshot that has been deleted since.
    fn is_reverting_to(&self, id: SnapshotId) -> bool {
        self.attachments.reverting().is_some_and(|it| it.to == id)
    }

    /// Returns whether a copy that has `stored` a snapshot must release it. This record may be of any age.
    pub fn disowns_snapshot(&self, stored: &Snapshot) -> bool {
        // Within one generation a record forgets nothing.
        let has_dropped = self.mark().generation == stored.listed.generation
            && self.mark() >= stored.listed
            && !self.wants_snapshot(stored.id);
        (has_dropped || self.snapshots.is_deleted(stored.id)) && !self.is_reverting_to(stored.id)
    }

    /// Returns whether a snapshot that a copy has `stored` may have been confirmed in a history that the registry has lost.
    pub fn has_forgotten_snapshot(&self, stored: &Snapshot) -> bool {
        stored.listed.generation < self.mark().generation
            && !self.deleted
            && self.snapshot(stored.id).is_none()
            && !self.snapshots.is_deleted(stored.id)
    }

    pub(crate) fn change_snapshots(
        &mut self,
        change: &SnapshotChange,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        // A provisional record does not advance its mark.
        require(self.provisional.is_none(), Refusal::SnapshotsInDoubt)?;
        let mark = self.mark();
        match change {
            SnapshotChange::Begin { id, name, disks } => {
                self.expect_initialized()?;
                require(
                    self.snapshot_named(name).is_none(),
                    Refusal::SnapshotExists(name.clone()),
                )?;
                let Snapshots { taken, pending, .. } = &mut self.snapshots;
                pending.retain(|it| it.name != *name);
                require(
                    taken.len() + pending.len() < SNAPSHOTS_MAX,
                    Refusal::Snapshots,
                )?;
                pending.push(Snapshot {
                    id: *id,
                    name: name.clone(),
                    taken_at: now,
                    size_bytes: self.size_bytes,
                    disks: *disks,
                    listed: mark,
                });
            }
            SnapshotChange::Confirm {
                id,
                owner,
                size_bytes,
            } => {
                require(self.owner.copy == *owner, Refusal::Copy(*owner))?;
                let pending = self.snapshots.remove_pending(*id);
                let mut snapshot = pending.ok_or(Refusal::NoSnapshot)?;
                // A forgotten one may have been adopted meanwhile.
                require(
                    self.snapshot_named(&snapshot.name).is_none(),
                    Refusal::SnapshotExists(snapshot.name.clone()),
                )?;
                snapshot.size_bytes = self.size_bytes.min(*size_bytes);
                self.snapshots.insert(snapshot);
            }
            SnapshotChange::Expire(id) => drop(self.snapshots.remove_pending(*id)),
            SnapshotChange::Delete(id) if self.wants_snapshot(*id) => {
                self.snapshots.remove_pending(*id);
                let Snapshots { taken, deleted, .. } = &mut self.snapshots;
                taken.retain(|it| it.id != *id);
                deleted.push((*id, mark));
                // A copy that stays away through so many deletions, and a cold start, brings its snapshots back.
                deleted.drain(..deleted.len().saturating_sub(LISTED_MAX));
            }
            SnapshotChange::Delete(_) => {}
            SnapshotChange::Believe(copy) => {
                let mut believed = std::mem::take(&mut self.snapshots.believed);
                believed.retain(|it| it != copy && self.role(*it).is_some());
                believed.push(*copy);
                self.snapshots.believed = believed;
            }
            SnapshotChange::Prune(through) => {
                self.snapshots.deleted.retain(|(_, made)| made > through);
            }
            SnapshotChange::Adopt(stored) => {
                require(self.has_forgotten_snapshot(stored), Refusal::NoSnapshot)?;
                require(self.snapshots.taken.len() < LISTED_MAX, Refusal::Snapshots)?;
                self.snapshots.remove_pending(stored.id);
                let mut snapshot = stored.clone();
                if self.snapshot_named(&stored.name).is_some() {
                    snapshot.name = stored.name_with_id();
                }
                require(
                    self.snapshot_named(&snapshot.name).is_none(),
                    Refusal::SnapshotExists(snapshot.name.clone()),
                )?;
                snapshot.size_bytes = self.size_bytes.min(stored.size_bytes);
                self.snapshots.insert(snapshot);
            }
        }
        Ok(())
    }
}

impl Snapshot {
    /// The name under which it is adopted if another snapshot has its own.
    fn name_with_id(&self) -> SnapshotName {
        let name = format!("{:.100}-{}", self.name.as_str(), self.id);
        name.parse()
            .expect("it begins as a name does, and is short")
    }
}
