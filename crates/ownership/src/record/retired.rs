//! The copies that a disk record still lists although they will never serve again.

use serde::{Deserialize, Serialize};

use super::{CopyLocation, UnixSeconds};
use crate::ids::{CopyId, Epoch};

/// A copy that will never serve again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retired {
    /// The retired copy.
    pub location: CopyLocation,
    /// The last epoch in which this copy owned the disk. An abandoned replica has none, and its
    /// data may not match any state that the disk ever had.
    pub owned: Option<Epoch>,
    /// When the copy was retired.
    pub since: UnixSeconds,
    /// The copy's tombstone. Once it is set, the copy's host may delete the copy.
    pub discard: bool,
    /// Set if the copy may hold flushed writes that the owner lacks. Such a copy does not expire,
    /// and is not reused as a seed. Only an operator can discard it. This stays set afterwards, as
    /// the proof that an operator did.
    pub kept: Option<KeepReason>,
    /// Whether the copy is listed only because its host has reported it in a roll call. That gives
    /// the host no right to read the disk.
    pub was_found: bool,
    /// Whether this record saw the copy stop serving before another copy took the disk from it.
    /// Any other former owner may have been overtaken by a failover.
    pub stopped_first: bool,
    /// Whether a return is likely to take over this copy's image, so that the copy should store its final
    /// checkpoint.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_tracked: bool,
    /// Set if the copy handed the disk over to its standby. The value is the new standby on the same
    /// host, which takes over the image and so has a recovery point from the start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<CopyId>,
    /// Whether the copy was a sync standby that guests may still be waiting for. It keeps its stream
    /// and its files until the owner has reported that they no longer do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_awaited: bool,
    /// The last disk that was recovered from the copy since it was retired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_as: Option<crate::DiskId>,
}

impl Retired {
    /// Returns whether the copy is neither a former owner nor a standby that was replaced.
    pub fn is_abandoned(&self) -> bool {
        self.owned.is_none() && !self.is_tracked
    }

    /// Returns whether the copy is a former owner whose image a new replica on its host may overwrite.
    /// That does not include an image which becomes a standby together with its recovery point.
    pub fn is_seed(&self) -> bool {
        self.discard && self.kept.is_none() && self.owned.is_some() && self.successor.is_none()
    }

    /// Returns whether the copy is whole, and was discarded only because its disk's owner was sound. That is taken
    /// back if the owner is lost before the copy's host has acted on it.
    pub fn relies_on_owner(&self) -> bool {
        self.discard && self.kept.is_none() && self.successor.is_none() && !self.is_abandoned()
    }

    /// Returns whether the copy is not discarded, kept or awaited, so that it may expire or seed a new
    /// copy.
    pub fn is_expendable(&self) -> bool {
        !self.discard && self.kept.is_none() && !self.is_awaited
    }
}

/// Why a retired copy may hold flushed writes that the disk's owner lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeepReason {
    /// An operator removed its host, while no other copy was known to have all of its writes.
    HostRemoved,
    /// The disk was deleted while its host was down.
    DeletedWhileAway,
    /// It has owned the disk, and may never have handed its last writes on.
    Diverged,
    /// It has got further than an owner that was rolled back or lost, or may have.
    AheadOfOwner,
    /// A verification found that it differs from the owner, and either may be the damaged one.
    Differs,
}
