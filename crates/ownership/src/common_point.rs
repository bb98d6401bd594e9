//! Decides which instant of a VM its standbys have in common, and which instants they may forget.
//!
//! Several times a second, the host that owns all of a protected VM's disks takes a *cut*: for each
//! disk, the writes that it had accepted at one instant. Each standby's stream marks its place in the
//! cut. A standby that receives the mark *pins* the cut, which means that it stays able to show its
//! disk as of that instant, also after a power cut. A cut that every standby has pinned is a *common
//! point*.
//!
//! Two rules keep a common point available at all times:
//!
//! 1. A pin counts only once it is durable.
//! 2. A standby releases a pin only as [`PinTable::keeps`] allows, judged on the pins of all the
//!    standbys. So the previous common point is released only after the next is durable everywhere.
//!
//! Nothing else records which cut is the common point. After a crash it follows from the pins again.
//!
//! ```text
//!   system disk   [7]    [7, 8]    [7, 8]    [8]       [8]
//!   data disk     [7]    [7]       [7, 8]    [7, 8]    [8]
//!   common point   7      7         8         8         8
//! ```

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{CutId, DiskId};

/// The most cuts that a standby pins: the common point, a later cut that some other standby has not
/// pinned, and the cut that has just arrived.
pub const PINS_MAX: usize = 3;

/// The most disks that can be protected as a unit. One transaction of the registry must be able to
/// change all their records.
pub const UNIT_DISKS_MAX: usize = 32;

/// One instant of several disks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    /// Tells this instant from every other.
    pub id: CutId,
    /// The disks that were cut.
    pub disks: Vec<DiskId>,
    /// Milliseconds of Unix time on the owner's clock. It is only shown to people.
    pub taken_at: u64,
}

/// For every disk of a protected VM, the cuts that its standby has durably pinned, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PinTable(pub BTreeMap<DiskId, Vec<Cut>>);

impl PinTable {
    /// Returns the common point, if there is one.
    ///
    /// A disk that has left the VM since a cut was taken need not have pinned it, and neither need a
    /// disk that has joined. So a VM keeps its last common point while a new disk is being seeded. Of
    /// several such cuts, the common point is the newest of those that cover the most disks.
    pub fn common_point(&self) -> Option<&Cut> {
        let pins = self.0.values().flat_map(|cuts| cuts.iter().enumerate());
        let common = pins.filter(|(_, cut)| self.members(cut).all(|pinned| pinned.contains(cut)));
        let newest = common.max_by_key(|(age, cut)| (self.members(cut).count(), *age));
        newest.map(|(_, cut)| cut)
    }

    /// Returns whether the standby of `disk` must keep its pin of `cut`. It keeps the common point,
    /// and also its newest pin, which the other standbys may be about to make.
    pub fn keeps(&self, disk: DiskId, cut: CutId) -> bool {
        let newest = self.0.get(&disk).and_then(|cuts| cuts.last());
        let mut kept = self.common_point().into_iter().chain(newest);
        kept.any(|kept| kept.id == cut)
    }

    /// Returns the pins of each disk that is both in `cut` and in the table.
    fn members<'a>(&'a self, cut: &'a Cut) -> impl Iterator<Item = &'a Vec<Cut>> {
        cut.disks.iter().filter_map(|disk| self.0.get(disk))
    }
}
