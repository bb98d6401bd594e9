//! Fits the copies that are coming to a host onto its drives.
//!
//! A copy lies on one drive, so a host's total free space says too little. The same search decides
//! whether the host can take one more copy, and tells its agent where to make each.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_ownership::{DiskId, DriveId};

/// The search gives up after this many tries, and the copies then count as not fitting. Its first
/// answer nearly always comes with no second try. The number is a judgement.
const TRIES_MAX: usize = 2000;

/// The drives of a host that has several, and what is promised on them.
#[derive(Clone, Debug, Default)]
pub struct Drives {
    /// The free space of each drive that takes new copies.
    pub free_bytes: BTreeMap<DriveId, u64>,
    /// The copies that moves and new standbys are bringing to the host.
    pub needs: BTreeMap<DiskId, Need>,
}

/// A copy that is coming to a host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    /// The space that the whole copy will take.
    pub bytes: u64,
    /// Whether the copy is being filled now, and is not just queued.
    pub is_active: bool,
    /// What the host has of the disk already.
    pub holding: Option<Holding>,
}

/// An image of a disk on one of a host's drives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The drive that the image is on.
    pub drive: DriveId,
    /// The space that the image takes.
    pub bytes: u64,
    /// Whether it is the image of the coming copy itself, which cannot change drives. Otherwise it is an
    /// old one, which a copy on the same drive takes over.
    pub is_fixed: bool,
}

/// What is left of one drive during the search.
#[derive(Clone, Copy, Debug)]
struct Room {
    drive: DriveId,
    bytes: u64,
    active_copies: usize,
}

impl Need {
    fn bytes_on(&self, drive: DriveId) -> u64 {
        let holding = self.holding.filter(|holding| holding.drive == drive);
        (self.bytes).saturating_sub(holding.map_or(0, |holding| holding.bytes))
    }

    fn is_fixed(&self) -> bool {
        self.holding.is_some_and(|holding| holding.is_fixed)
    }
}

impl Drives {
    /// Returns whether `more` copies fit too. Each replaces any earlier need of its disk.
    pub fn can_take(&self, more: impl Iterator<Item = (DiskId, Need)>) -> bool {
        let more = Vec::from_iter(more);
        let mut all = self.clone();
        all.needs.extend(more.iter().copied());
        let assigned = all.assign();
        (more.iter()).all(|(disk, need)| need.is_fixed() || assigned.contains_key(disk))
    }

    /// Chooses a drive for each copy that has none yet. A copy that would fit on no drive even by itself
    /// is left out. The result is empty if the others do not all fit together.
    pub fn assign(&self) -> BTreeMap<DiskId, DriveId> {
        let (fixed, mut loose): (Vec<_>, Vec<_>) =
            self.needs.iter().partition(|(_, need)| need.is_fixed());
        let room = |(&drive, &bytes): (&DriveId, &u64)| {
            let is_here = |need: &&Need| need.holding.is_some_and(|it| it.drive == drive);
            let here = || fixed.iter().map(|(_, need)| *need).filter(is_here);
            Room {
                drive,
                bytes: (here().map(|need| need.bytes_on(drive))).fold(bytes, u64::saturating_sub),
                active_copies: here().filter(|need| need.is_active).count(),
            }
        };
        let mut rooms: Vec<_> = self.free_bytes.iter().map(room).collect();
        loose.retain(|(_, need)| rooms.iter().any(|it| need.bytes_on(it.drive) <= it.bytes));
        loose.sort_by_key(|(_, need)| Reverse(need.bytes));
        let mut tries_left = TRIES_MAX;
        search(&loose, &mut rooms, &mut tries_left).unwrap_or_default()
    }
}

/// Places the first of `needs` on each drive in turn, until the others fit too. A drive with an old image
/// of the disk is tried first. Copies that are filled at the same time are spread, so that one slow drive
/// does not limit them all.
fn search(
    needs: &[(&DiskId, &Need)],
    rooms: &mut [Room],
    tries_left: &mut usize,
) -> Option<BTreeMap<DiskId, DriveId>> {
    let Some((&(disk, need), rest)) = needs.split_first() else {
        return Some(BTreeMap::new());
    };
    let mut order = Vec::from_iter(0..rooms.len());
    order.sort_by_key(|index| {
        let room = rooms[*index];
        let rivals = room.active_copies * usize::from(need.is_active);
        (need.bytes_on(room.drive), rivals, Reverse(room.bytes))
    });
    for index in order {
        let before = rooms[index];
        let Some(bytes) = before.bytes.checked_sub(need.bytes_on(before.drive)) else {
            continue;
        };
        *tries_left = tries_left.checked_sub(1)?;
        rooms[index].bytes = bytes;
        rooms[index].active_copies += usize::from(need.is_active);
        if let Some(mut assigned) = search(rest, rooms, tries_left) {
            assigned.insert(*disk, before.drive);
            return Some(assigned);
        }
        rooms[index] = before;
    }
    None
}
