//! The space of one host, and whether more copies fit there.
//!
//! A copy lies on one drive, so a host's total room says too little. The same search decides whether the
//! host can take one more copy, and tells its agent where to make each.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_ownership::{DiskId, DriveId};
use tidewater_space::{Account, FillMax, copy_bytes};

/// The search gives up after this many tries, and the copies then count as not fitting. Its first
/// answer nearly always comes with no second try. The number is a judgement.
const TRIES_MAX: usize = 2000;

/// A drive of one host. It is `None` for the data directory of a host that has no other.
pub type DriveKey = Option<DriveId>;

/// The accounts of one host's drives, and the copies that are coming to them.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    /// How full new copies may make a drive.
    pub fill_max: FillMax,
    /// Each drive that takes new copies. The promises are in `needs`, and not in these accounts.
    pub drives: BTreeMap<DriveKey, Account>,
    /// The largest file that each of several drives can hold, where that is known.
    pub file_bytes_max: BTreeMap<DriveKey, u64>,
    /// What the host has already of each disk that may come. It must not change once a disk is promised.
    pub holdings: BTreeMap<DiskId, Holding>,
    needs: BTreeMap<DiskId, Need>,
    /// The sum of [`Ledger::lacking_bytes`] over `needs`, so that no question about a lone drive needs a scan.
    promised_bytes: u128,
}

/// A copy that is coming to a host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    /// The space that its whole image will take.
    pub data_bytes: u64,
    /// The size of that image, with its holes.
    pub size_bytes: u64,
    /// Whether the copy is being filled now, and is not just queued.
    pub is_active: bool,
}

/// An image of a disk on one of a host's drives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The drive that the image is on.
    pub drive: DriveKey,
    /// The space that the image takes, or zero if that counts as reclaimable already.
    pub bytes: u64,
    /// Whether it is the image of the coming copy itself, which cannot change drives. Otherwise it is an
    /// old one, which a copy on the same drive takes over.
    pub is_fixed: bool,
}

/// What is left of one drive during the search.
#[derive(Clone, Copy, Debug)]
struct Room {
    drive: DriveKey,
    bytes: u64,
    active_copies: usize,
}

impl Ledger {
    /// The ledger of a host with these drives, to which nothing is coming.
    pub fn new(drives: BTreeMap<DriveKey, Account>, fill_max: FillMax) -> Self {
        Self {
            fill_max,
            drives,
            ..Self::default()
        }
    }

    /// The ledger of a host with one drive.
    pub fn of_one(account: Account, fill_max: FillMax) -> Self {
        Self::new([(None, account)].into(), fill_max)
    }

    /// The sum over the drives, with every promise.
    pub fn total(&self) -> Account {
        let promises = Account {
            promised_bytes: self.promised_bytes.try_into().unwrap_or(u64::MAX),
            ..Account::default()
        };
        self.drives.values().copied().chain([promises]).sum()
    }

    /// How much further copies may take in all.
    pub fn room_bytes(&self) -> u64 {
        let rooms = (self.drives.values()).map(|it| u128::from(it.room_bytes(self.fill_max)));
        let left = rooms.sum::<u128>().saturating_sub(self.promised_bytes);
        left.try_into().unwrap_or(u64::MAX)
    }

    /// The most that one further copy may take.
    pub fn largest_room_bytes(&self) -> u64 {
        let accounts = self.accounts().into_values();
        accounts
            .map(|it| it.room_bytes(self.fill_max))
            .max()
            .unwrap_or(0)
    }

    /// How many whole tenths of the host will be taken once every copy has arrived.
    pub fn tenths_full(&self) -> u64 {
        let total = self.total();
        total.load_bytes() / (total.capacity_bytes / 10).max(1)
    }

    /// Each drive's account, with the promises that fall on it.
    pub fn accounts(&self) -> BTreeMap<DriveKey, Account> {
        self.accounts_with(|_| true)
    }

    /// Like [`Ledger::accounts`], with only the promises that `counts` accepts.
    pub fn accounts_with(&self, counts: impl Fn(&Need) -> bool) -> BTreeMap<DriveKey, Account> {
        let (mut accounts, assigned) = (self.drives.clone(), self.assign());
        let roomiest = (self.drives.iter()).max_by_key(|(_, it)| it.room_bytes(self.fill_max));
        for (disk, need) in self.needs.iter().filter(|(_, need)| counts(need)) {
            let drive = (assigned.get(disk).copied())
                .or(self.holdings.get(disk).map(|holding| holding.drive))
                .or(roomiest.map(|(drive, _)| *drive));
            if let Some((drive, account)) = drive.and_then(|it| Some((it, accounts.get_mut(&it)?)))
            {
                let bytes = self.bytes_on(drive, *disk, need);
                account.promised_bytes = account.promised_bytes.saturating_add(bytes);
            }
        }
        accounts
    }

    /// The copy of `disk` that is coming, if one is.
    pub fn need(&self, disk: DiskId) -> Option<&Need> {
        self.needs.get(&disk)
    }

    /// Records that a copy of `disk` is coming, in place of any earlier one.
    pub fn promise(&mut self, disk: DiskId, need: Need) {
        self.release(disk);
        self.promised_bytes += self.lacking_bytes(disk, &need);
        self.needs.insert(disk, need);
    }

    /// Takes back any promise to `disk`.
    pub fn release(&mut self, disk: DiskId) {
        if let Some(need) = self.needs.remove(&disk) {
            self.promised_bytes -= self.lacking_bytes(disk, &need);
        }
    }

    /// Returns whether `more` copies fit too. Each replaces any earlier need of its disk.
    pub fn can_take(&self, more: impl Iterator<Item = (DiskId, Need)> + Clone) -> bool {
        let more = more.filter(|(disk, need)| self.lacking_bytes(*disk, need) > 0);
        if more.clone().next().is_none() {
            return true;
        }
        if let (1, Some(account)) = (self.drives.len(), self.drives.get(&None)) {
            let promised_bytes = more.fold(self.promised_bytes, |sum, (disk, need)| {
                let earlier = self.need(disk).map_or(0, |it| self.lacking_bytes(disk, it));
                (sum + self.lacking_bytes(disk, &need)).saturating_sub(earlier)
            });
            return promised_bytes <= account.room_bytes(self.fill_max).into();
        }
        let mut all = self.clone();
        more.clone()
            .for_each(|(disk, need)| all.promise(disk, need));
        let assigned = all.assign_those(|_| true);
        more.into_iter()
            .all(|(disk, _)| all.fixed_drive(disk).is_some() || assigned.contains_key(&disk))
    }

    /// Chooses a drive for each copy that has none yet. A copy that would fit on no drive even by itself
    /// is left out.
    pub fn assign(&self) -> BTreeMap<DiskId, DriveKey> {
        let assigned = self.assign_those(|_| true);
        match assigned.is_empty() {
            // Disks have grown since the host was promised them. Those that are queued can still go elsewhere.
            true => self.assign_those(|need| need.is_active),
            false => assigned,
        }
    }

    /// The result is empty if the copies that `counts` accepts do not all fit together.
    fn assign_those(&self, counts: impl Fn(&Need) -> bool) -> BTreeMap<DiskId, DriveKey> {
        let needs = self.needs.iter().filter(|(_, need)| counts(need));
        let (fixed, mut loose): (Vec<_>, Vec<_>) = (needs.map(|(disk, need)| (*disk, need)))
            .partition(|(disk, _)| self.fixed_drive(*disk).is_some());
        let room = |(&drive, account): (&DriveKey, &Account)| {
            let here = (fixed.iter()).filter(|(disk, _)| self.fixed_drive(*disk) == Some(drive));
            let taken = here
                .clone()
                .map(|(disk, need)| self.bytes_on(drive, *disk, need));
            Room {
                drive,
                bytes: taken.fold(account.room_bytes(self.fill_max), u64::saturating_sub),
                active_copies: here.filter(|(_, need)| need.is_active).count(),
            }
        };
        let mut rooms = Vec::from_iter(self.drives.iter().map(room));
        loose.retain(|(disk, need)| {
            rooms
                .iter()
                .any(|room| self.left_of(room, *disk, need).is_some())
        });
        loose.sort_by_key(|(_, need)| Reverse(need.data_bytes));
        let mut tries_left = TRIES_MAX;
        self.search(&loose, &mut rooms, &mut tries_left)
            .unwrap_or_default()
    }

    /// Places the first of `needs` on each drive in turn, until the others fit too. A drive with an old image
    /// of the disk is tried first. Copies that are filled at the same time are spread, so that one slow drive
    /// does not limit them all.
    fn search(
        &self,
        needs: &[(DiskId, &Need)],
        rooms: &mut [Room],
        tries_left: &mut usize,
    ) -> Option<BTreeMap<DiskId, DriveKey>> {
        let Some((&(disk, need), rest)) = needs.split_first() else {
            return Some(BTreeMap::new());
        };
        let old_drive = self.holdings.get(&disk).map(|holding| holding.drive);
        let mut order = Vec::from_iter(0..rooms.len());
        order.sort_by_key(|index| {
            let room = rooms[*index];
            let rivals = room.active_copies * usize::from(need.is_active);
            (old_drive != Some(room.drive), rivals, Reverse(room.bytes))
        });
        for index in order {
            let before = rooms[index];
            let Some(bytes) = self.left_of(&before, disk, need) else {
                continue;
            };
            *tries_left = tries_left.checked_sub(1)?;
            rooms[index].bytes = bytes;
            rooms[index].active_copies += usize::from(need.is_active);
            if let Some(mut assigned) = self.search(rest, rooms, tries_left) {
                assigned.insert(disk, before.drive);
                return Some(assigned);
            }
            rooms[index] = before;
        }
        None
    }

    /// What the copy would leave of `room`, if it fits there.
    fn left_of(&self, room: &Room, disk: DiskId, need: &Need) -> Option<u64> {
        let can_hold =
            (self.file_bytes_max.get(&room.drive)).is_none_or(|it| *it >= need.size_bytes);
        (room
            .bytes
            .checked_sub(self.bytes_on(room.drive, disk, need)))
        .filter(|_| can_hold)
    }

    fn fixed_drive(&self, disk: DiskId) -> Option<DriveKey> {
        let holding = self.holdings.get(&disk)?;
        holding.is_fixed.then_some(holding.drive)
    }

    /// How much more of `drive` the copy would take.
    fn bytes_on(&self, drive: DriveKey, disk: DiskId, need: &Need) -> u64 {
        match self.holdings.get(&disk).filter(|it| it.drive == drive) {
            // Its other files count as used already.
            Some(own) if own.is_fixed => need.data_bytes.saturating_sub(own.bytes),
            old => copy_bytes(need.data_bytes).saturating_sub(old.map_or(0, |it| it.bytes)),
        }
    }

    /// How much more the copy would take of the drive that suits it best.
    fn lacking_bytes(&self, disk: DiskId, need: &Need) -> u128 {
        let drive = self.holdings.get(&disk).and_then(|holding| holding.drive);
        self.bytes_on(drive, disk, need).into()
    }
}
