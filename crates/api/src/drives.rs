//! What agents and controllers tell each other about a host's drives.
//!
//! A *drive* is a directory that holds copies, normally on a file system of its own. A host that has
//! only ever had `--data` has no drives in this sense, and sends none of these types.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, DiskId, DriveId};

/// The drives that a host has, and those that it has had.
///
/// Each drive stores this list, and so does the registry. Any of them may be lost or rolled back, so
/// lists are only ever merged. A drive is forgotten only by being retired, and that is final.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DriveList {
    /// The drives that may hold copies, each with the path at which it was last seen. The path is
    /// empty if that is not known.
    pub in_use: BTreeMap<DriveId, PathBuf>,
    /// The drives whose copies an operator has given up.
    pub retired: BTreeSet<DriveId>,
}

impl DriveList {
    /// Whether the host has never had a drive beside `--data`.
    pub fn is_empty(&self) -> bool {
        self.in_use.is_empty() && self.retired.is_empty()
    }

    /// Adds all that `other` knows. If both know a drive's path, this list's path stays.
    pub fn merge(&mut self, other: &Self) {
        for (id, path) in &other.in_use {
            let own = self.in_use.entry(*id).or_default();
            if own.as_os_str().is_empty() {
                own.clone_from(path);
            }
        }
        self.retired.extend(&other.retired);
        self.in_use.retain(|id, _| !self.retired.contains(id));
    }

    /// Retires a drive for good.
    pub fn retire(&mut self, id: DriveId) {
        self.in_use.remove(&id);
        self.retired.insert(id);
    }
}

/// The state of one of the directories that an agent was started with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveReport {
    /// The directory.
    pub path: PathBuf,
    /// The drive whose copies the agent has found there. Without one, the directory is not in use,
    /// or has yet to get an id.
    pub id: Option<DriveId>,
    /// The size of the drive's file system, or zero if the drive takes no new copies.
    pub capacity_bytes: u64,
    /// The free space on that file system, or zero likewise.
    pub free_bytes: u64,
    /// The size of the largest file that its file system can hold, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes_max: Option<u64>,
    /// Why the directory takes no new copies.
    pub problem: Option<String>,
}

/// What the controller must know of a drive's space, beside its size and what is free.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    /// The drive, unless the host has only its data directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drive: Option<DriveId>,
    /// The space that the agent lets no incoming copy take: the headroom, and the reserve at its largest.
    pub reserved_bytes: u64,
    /// The part of that which the reserve's file has now, and which therefore is not free.
    pub held_bytes: u64,
    /// How much more free space the guests and standbys there want. Stale copies give way for this.
    pub lacking_bytes: u64,
    /// The copies that are being relocated to this drive, each with the space that it has taken there. A
    /// relocation that has failed gives the reason instead, until it may be tried again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub arriving: BTreeMap<CopyId, Result<u64, String>>,
}

/// What a host is to do about the drives that an operator is emptying.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DriveOrders {
    /// The drives that get no new copy while another can take it.
    pub cordoned: BTreeSet<DriveId>,
    /// The copies that are to be *relocated*: each goes on, as the same copy, on another drive of its host.
    pub relocations: BTreeMap<CopyId, DriveId>,
}

impl DriveOrders {
    /// Whether there is nothing to do.
    pub fn is_empty(&self) -> bool {
        self.cordoned.is_empty() && self.relocations.is_empty()
    }
}

/// The [`DriveReport::problem`] of a drive on which the agent's check neither succeeds nor fails.
pub const HUNG: &str = "it does not respond";
/// The problem of a drive that has failed a flush. A controller of any version shows it in an alert, and
/// knows it by these very words.
pub const STOPPED: &str = "it has failed a flush, and stays stopped until its file system has been replayed. If \
    tidewater-replayer.service has not done that within a minute, reset the machine without unmounting, as \
    `echo b > /proc/sysrq-trigger` does. An orderly reboot, an unmount or a freeze can destroy every disk on that drive";

/// Where the controller has found room for a copy that a host is about to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The drive for the copy. The agent chooses another if this one has failed since.
    pub drive: DriveId,
    /// The space that the copy is expected to take.
    pub bytes: u64,
}

/// Keeps new disks whose size was not known beforehand out of the room that other copies have been promised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillLimit {
    /// The disks that it binds.
    pub disks: BTreeSet<DiskId>,
    /// The free space that their filling must leave on each drive, or on a host that has only its data directory.
    pub free_bytes_min: Vec<(Option<DriveId>, u64)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_list_neither_hides_a_drive_nor_brings_back_a_retired_one() {
        let list = |ids: &[u64]| DriveList {
            in_use: ids.iter().map(|id| (DriveId(*id), "/a".into())).collect(),
            retired: BTreeSet::new(),
        };
        let old = list(&[1, 2]);
        let mut new = list(&[1, 2, 3]);
        new.retire(DriveId(2));
        for (mut one, other) in [(old.clone(), &new), (new.clone(), &old)] {
            one.merge(other);
            assert_eq!(one, new);
        }
    }
}
