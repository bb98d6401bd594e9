//! A disk's replicas, which are the copies that its owner sends writes to, each with a purpose and a stage.
//!
//! Invariant: a replica is in exactly one stage. The record stores a replacement's stage as several flags, which only this
//! module reads or sets, so no other combination of them can arise.
//!
//! Suppose that the host of a sync standby is to be evacuated. While the evacuation is only prepared, a replacement on
//! another host is `Preparing`. It is `Following` once the evacuation has started, and `Enrolling` once it has been seeded
//! and guests are to wait for it. The owner's mark makes it `InSync`, and only then may it take the standby's place.

use serde::{Deserialize, Serialize};

use super::{CopyLocation, DiskRecord, Mode};
use crate::ids::{CopyId, Position};

/// One copy that the owner sends its writes to, as the record describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica<'a> {
    /// The copy.
    pub location: &'a CopyLocation,
    /// Why the disk has it.
    pub purpose: ReplicaPurpose,
    /// How far guests depend on it.
    pub stage: ReplicaStage,
}

/// Why a disk has a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaPurpose {
    /// It is the standby, even while it is being promoted.
    Standby,
    /// It is to become the standby.
    Replacement {
        /// Whether an operator has asked for it, so that it is wanted although the standby is sound.
        is_ordered: bool,
    },
    /// It is the destination of a move that has been admitted.
    Destination,
    /// It is a former standby or replacement, which guests may still be waiting for.
    Retired,
}

/// How far guests depend on a replica. Only the hosts' reports say how much of the disk it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaStage {
    /// It gets only what other streams leave of links and drives, and takes nothing's place yet.
    Preparing,
    /// It is being seeded or kept current, and the record does not have guests wait for it.
    Following,
    /// Guests are to wait for it, or may still do so, but it is not known to hold every acknowledged write.
    Enrolling,
    /// It holds every acknowledged write, and has reached at least this position.
    InSync(Position),
}

impl Replica<'_> {
    /// Returns its in-sync mark, if it has one.
    pub fn mark(self) -> Option<Position> {
        match self.stage {
            ReplicaStage::InSync(from) => Some(from),
            _ => None,
        }
    }

    /// Returns whether it is only being prepared.
    pub fn is_preparing(self) -> bool {
        self.stage == ReplicaStage::Preparing
    }

    /// Returns whether guests are to wait for it, or do so already.
    pub fn is_enrolled(self) -> bool {
        matches!(
            self.stage,
            ReplicaStage::Enrolling | ReplicaStage::InSync(_)
        )
    }

    /// Returns whether it is a replacement that an operator has asked for.
    pub fn is_ordered(self) -> bool {
        self.purpose == ReplicaPurpose::Replacement { is_ordered: true }
    }
}

impl DiskRecord {
    /// Returns the disk's replicas, in the order of their purposes. A copy that is being rebuilt is none, because
    /// the standby fills it.
    pub fn replicas(&self) -> impl Iterator<Item = Replica<'_>> {
        let moving = self.moving.iter();
        let destination = moving.filter(|job| job.admitted && !self.is_promotion(job));
        let destination = destination.map(|job| Replica {
            location: &job.to,
            purpose: ReplicaPurpose::Destination,
            stage: match job.background {
                true => ReplicaStage::Preparing,
                false => ReplicaStage::Following,
            },
        });
        let retired = self.awaited_copies().map(|location| Replica {
            location,
            purpose: ReplicaPurpose::Retired,
            stage: ReplicaStage::Enrolling,
        });
        let standbys = self.standby.iter().flat_map(Standby::replicas);
        standbys.chain(destination).chain(retired)
    }

    /// Returns where the [`DiskRecord::replicas`] are.
    pub fn replica_locations(&self) -> impl Iterator<Item = &CopyLocation> {
        self.replicas().map(|replica| replica.location)
    }

    /// Returns the standby and its replacement, where they exist.
    pub fn standby_locations(&self) -> impl Iterator<Item = &CopyLocation> {
        (self.standby.iter().flat_map(Standby::replicas)).map(|replica| replica.location)
    }

    /// Returns the standby's replacement, if there is one.
    pub fn replacement(&self) -> Option<Replica<'_>> {
        self.standby.as_ref()?.replacement()
    }

    /// Returns the standby's replacement, if it is only being prepared.
    pub fn background_replacement(&self) -> Option<&CopyLocation> {
        Some(self.replacement().filter(|it| it.is_preparing())?.location)
    }

    /// Returns the standby's replacement, unless it is only being prepared.
    pub fn active_replacement(&self) -> Option<&CopyLocation> {
        Some(self.replacement().filter(|it| !it.is_preparing())?.location)
    }

    /// Returns whether the stream to `replica` has the lowest priority. The stream to the standby never
    /// has, even if a background move goes there.
    pub fn is_background(&self, replica: &CopyLocation) -> bool {
        (self.replicas()).any(|it| it.location == replica && it.is_preparing())
    }
}

/// A replica that the owner keeps current, so that it can replace the owner.
///
/// The private fields are the stored form of [`Standby::replacement`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standby {
    /// The standby's copy.
    pub location: CopyLocation,
    /// Whether guests' writes are meant to wait for the standby.
    pub mode: Mode,
    /// The in-sync mark. While it is set, the standby holds every acknowledged write, and has
    /// reached at least this position. Every change of epoch clears it.
    pub in_sync_from: Option<Position>,
    /// A copy on another host that is being seeded. It becomes the standby once it has a recovery
    /// point.
    replacement: Option<CopyLocation>,
    /// Whether the replacement is only being prepared. It is then sent to as a background move's
    /// destination is, and does not yet become the standby.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    background_replacement: bool,
    /// Whether an operator has asked for the replacement, so that it is wanted although the standby is sound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    ordered_replacement: bool,
    /// Whether the owner is to make guests wait for the replacement too, and then mark it as in sync.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    enrolls_replacement: bool,
    /// The replacement's in-sync mark. A standby that is in sync gives way only to a replacement that
    /// has this mark. It is cleared together with the standby's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replacement_in_sync_from: Option<Position>,
    /// Whether the standby's host is away for a planned reboot, or is about to be. The owner goes on sending to it,
    /// but releases the guests that wait for it, exactly as if it were lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_excused: bool,
}

impl Standby {
    /// Makes a standby that is not in sync, and has no replacement.
    pub fn new(location: CopyLocation, mode: Mode) -> Self {
        Self {
            location,
            mode,
            in_sync_from: None,
            replacement: None,
            background_replacement: false,
            ordered_replacement: false,
            enrolls_replacement: false,
            replacement_in_sync_from: None,
            is_excused: false,
        }
    }

    /// Returns whether the owner is to make guests wait for the standby, once that has caught up.
    pub fn is_to_be_awaited(&self) -> bool {
        self.mode == Mode::Sync && !self.is_excused
    }

    /// Returns the standby itself, and then its replacement if it has one.
    pub fn replicas(&self) -> impl Iterator<Item = Replica<'_>> {
        let own = Replica {
            location: &self.location,
            purpose: ReplicaPurpose::Standby,
            stage: match self.in_sync_from {
                Some(from) => ReplicaStage::InSync(from),
                None if self.is_to_be_awaited() => ReplicaStage::Enrolling,
                None => ReplicaStage::Following,
            },
        };
        std::iter::once(own).chain(self.replacement())
    }

    /// Returns the copy that is to take the standby's place, if there is one.
    pub fn replacement(&self) -> Option<Replica<'_>> {
        Some(Replica {
            location: self.replacement.as_ref()?,
            purpose: ReplicaPurpose::Replacement {
                is_ordered: self.ordered_replacement,
            },
            stage: match self.replacement_in_sync_from {
                Some(from) => ReplicaStage::InSync(from),
                None if self.enrolls_replacement => ReplicaStage::Enrolling,
                None if self.background_replacement => ReplicaStage::Preparing,
                None => ReplicaStage::Following,
            },
        })
    }

    /// Returns where the replacement is, at any stage.
    pub fn replacement_location(&self) -> Option<&CopyLocation> {
        self.replacement.as_ref()
    }

    /// Returns the replacement, if the owner is to make guests wait for it.
    pub fn enrolled_replacement(&self) -> Option<Replica<'_>> {
        self.replacement().filter(|it| it.is_enrolled())
    }

    /// Makes `new` the replacement, which is following and was not ordered. Returns the one before.
    pub(crate) fn set_replacement(&mut self, new: Option<CopyLocation>) -> Option<CopyLocation> {
        self.ordered_replacement = false;
        self.set_replacement_stage(ReplicaStage::Following);
        std::mem::replace(&mut self.replacement, new)
    }

    /// Takes the replacement, if there is one, from its present stage to the one that `next` returns for it.
    pub(crate) fn advance_replacement(&mut self, next: impl FnOnce(ReplicaStage) -> ReplicaStage) {
        if let Some(replacement) = self.replacement() {
            self.set_replacement_stage(next(replacement.stage));
        }
    }

    fn set_replacement_stage(&mut self, stage: ReplicaStage) {
        (
            self.background_replacement,
            self.enrolls_replacement,
            self.replacement_in_sync_from,
        ) = match stage {
            ReplicaStage::Preparing => (true, false, None),
            ReplicaStage::Following => (false, false, None),
            ReplicaStage::Enrolling => (false, true, None),
            ReplicaStage::InSync(from) => (false, true, Some(from)),
        };
    }

    /// Ends the replacement's preparation, if it is in that stage.
    pub(crate) fn activate_replacement(&mut self) {
        self.advance_replacement(|stage| match stage {
            ReplicaStage::Preparing => ReplicaStage::Following,
            later => later,
        });
    }

    /// Notes that an operator has asked for the replacement, which is then no longer only prepared.
    pub(crate) fn order_replacement(&mut self) {
        self.activate_replacement();
        self.ordered_replacement = self.replacement.is_some();
    }

    /// Clears the replacement's in-sync mark. Guests are still to wait for it.
    pub(crate) fn unmark_replacement(&mut self) {
        self.advance_replacement(|stage| match stage {
            ReplicaStage::InSync(_) => ReplicaStage::Enrolling,
            earlier => earlier,
        });
    }

    /// Clears the standby's in-sync mark, and so its replacement's too.
    pub(crate) fn unmark(&mut self) {
        self.in_sync_from = None;
        self.unmark_replacement();
    }

    /// Gives the place of `old`, if that is the standby or its replacement, to the empty copy `new` on the same host.
    pub(crate) fn replace_copy(&mut self, old: &CopyLocation, new: CopyId) {
        if self.location == *old {
            self.location.copy = new;
            self.unmark();
        }
        if let Some(replacement) = self.replacement.as_mut().filter(|it| *it == old) {
            replacement.copy = new;
            self.unmark_replacement();
        }
    }
}
