//! Where every copy is, is going, and has a berth, and what that leaves of each host's room.

use std::cell::OnceCell;

use crate::fleet::{Fleet, Group, Host, Move, Place, Slot, Transfer, Way};

/// A rollout hands no VM over more often than this, unless it could not go on otherwise.
pub(crate) const HANDOFFS_MAX: u8 = 2;

/// The rules of placement. The scheduler itself only counts bytes, and keeps a group's copies apart.
pub trait Rules {
    /// Why `host` may not take `slot`, if all else is as in `layout`.
    fn refusal(&self, layout: &Layout, slot: Slot, host: usize) -> Option<String>;

    /// Whether `slot` breaks a rule where it is.
    fn is_misplaced(&self, layout: &Layout, slot: Slot) -> bool;
}

/// A fleet, with the moves and berths that have been decided so far.
#[derive(Clone, Debug)]
pub struct Layout {
    pub(crate) fleet: Fleet,
    pub(crate) books: Vec<Book>,
    /// The transfers under way, oldest first.
    pub(crate) moving: Vec<Slot>,
    /// For each rack, who copies out of it and who copies into it.
    pub(crate) crossings: Vec<[Senders; 2]>,
    /// The berths that have changed, each with its former value.
    undo: Vec<(Slot, Option<usize>)>,
    pub(crate) go_home: bool,
}

/// What concerns one host.
#[derive(Clone, Debug, Default)]
pub(crate) struct Book {
    pub residents: Vec<Slot>,
    /// The copies whose home it is.
    pub natives: Vec<Slot>,
    pub arriving: Vec<Slot>,
    /// The copies that have a berth on it.
    pub expected: Vec<Slot>,
    /// The transfers of the groups that it owns.
    pub sending: Vec<Slot>,
    pub senders: Senders,
    /// The groups of which it has a stale copy, oldest first.
    stale: Vec<usize>,
    has_lost_copies: bool,
    /// Whether the rollout has ordered one of its own VMs off it.
    pub has_sent: bool,
    /// The room that it would have with no copies.
    pub limit_bytes: i64,
    /// The room that it will have once every transfer has ended and every berth is taken.
    pub spare_bytes: i64,
    /// Its [`Layout::owed_bytes`], if those have been counted since they last changed.
    owed_bytes: OnceCell<i64>,
}

/// The hosts that copy through one link, each with its number of transfers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Senders(Vec<(usize, i64)>);

impl Senders {
    fn count(&mut self, host: usize, change: i64) {
        match self.0.iter_mut().find(|(it, _)| *it == host) {
            Some((_, count)) => *count += change,
            None => self.0.push((host, change)),
        }
        self.0.retain(|(_, count)| *count > 0);
    }

    /// How many would share the link if `host` used it.
    pub(crate) fn with(&self, host: usize) -> f64 {
        (1 + self.0.iter().filter(|(it, _)| *it != host).count()) as f64
    }
}

impl Book {
    /// How full the host will be, from 0 to 1, if it is given `more_bytes`.
    pub(crate) fn fill_with(&self, more_bytes: i64) -> f64 {
        (self.limit_bytes - self.spare_bytes + more_bytes) as f64 / self.limit_bytes.max(1) as f64
    }
}

fn remove(slots: &mut Vec<Slot>, slot: Slot) {
    slots.retain(|it| *it != slot);
}

impl Layout {
    /// The berths in `fleet` may be out of date, so they are taken out and returned.
    pub(crate) fn new(fleet: Fleet, go_home: bool) -> (Self, Vec<Move>) {
        let book = |host: &Host| Book {
            limit_bytes: host.room_bytes + host.freeing_bytes,
            spare_bytes: host.room_bytes + host.freeing_bytes,
            ..Book::default()
        };
        let mut this = Self {
            books: fleet.hosts.iter().map(book).collect(),
            moving: Vec::new(),
            crossings: vec![Default::default(); fleet.uplinks.len()],
            undo: Vec::new(),
            go_home,
            fleet,
        };
        let mut berths = Vec::new();
        for group in 0..this.fleet.groups.len() {
            for &seed in &this.fleet.groups[group].seeds {
                this.books[seed].stale.push(group);
            }
            // A standby that was added while its owner was away may have begun on the owner's home. Only one
            // of them can end there, so the standby stays wherever it comes to be.
            if let [owner, standby] = &mut this.fleet.groups[group].places[..]
                && standby.home == owner.home
            {
                standby.home = standby.host;
            }
            for place in 0..this.fleet.groups[group].places.len() {
                let slot = Slot { group, place };
                let berth = this.place_mut(slot).berth.take();
                berths.extend(berth.map(|to| Move { slot, to }));
                this.enter(slot);
            }
        }
        for book in &mut this.books {
            (book.stale).sort_by_key(|group| this.fleet.groups[*group].moved_at);
        }
        (this, berths)
    }

    fn enter(&mut self, slot: Slot) {
        let place = self.place(slot).clone();
        self.books[place.home].natives.push(slot);
        self.books[place.home].has_sent |= slot.is_owner() && self.group(slot).handoffs > 0;
        self.books[place.host].residents.push(slot);
        self.books[place.host].limit_bytes += place.space_bytes;
        if let Some(transfer) = place.transfer {
            self.list_transfer(slot, transfer);
            if transfer.way != Way::Handover {
                self.books[place.host].spare_bytes += place.freed_bytes();
                self.books[transfer.to].limit_bytes += place.space_bytes;
            }
        }
    }

    /// The fleet as it now is.
    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// The copies that `slot` names.
    pub fn place(&self, slot: Slot) -> &Place {
        &self.group(slot).places[slot.place]
    }

    /// The hosts on which the VM of `group` runs or is going to run.
    pub fn hosts_of(&self, group: usize) -> impl Iterator<Item = usize> {
        let owner = &self.fleet.groups[group].places[0];
        let hosts = [
            Some(owner.host),
            owner.target(),
            self.go_home.then_some(owner.home),
        ];
        hosts.into_iter().flatten()
    }

    /// Where the VM of `group` will run once all that has been decided is done.
    pub fn next_host_of(&self, group: usize) -> usize {
        let owner = &self.fleet.groups[group].places[0];
        owner.target().unwrap_or(owner.host)
    }

    /// The copies that are on their way to `host`, or have a berth there.
    pub fn coming_to(&self, host: usize) -> impl Iterator<Item = Slot> {
        let book = &self.books[host];
        book.arriving.iter().chain(&book.expected).copied()
    }

    /// Whether `host` is out, or has copies that are leaving or have left since the layout was made.
    pub fn has_departures(&self, host: usize) -> bool {
        let mut residents = self.books[host].residents.iter();
        self.fleet.hosts[host].stage.is_out()
            || self.books[host].has_lost_copies
            || residents.any(|slot| self.place(*slot).target().is_some())
    }

    /// The groups beside whose VMs a newcomer to `host` would run.
    pub fn running_on(&self, host: usize) -> impl Iterator<Item = usize> {
        let stays = !self.fleet.hosts[host].stage.is_out();
        let residents = self.books[host].residents.iter().filter(move |_| stays);
        let all = residents.copied().chain(self.coming_to(host));
        all.filter(|slot| slot.is_owner()).map(|slot| slot.group)
    }

    pub(crate) fn group(&self, slot: Slot) -> &Group {
        &self.fleet.groups[slot.group]
    }

    pub(crate) fn place_mut(&mut self, slot: Slot) -> &mut Place {
        &mut self.fleet.groups[slot.group].places[slot.place]
    }

    /// The host that sends the data when `slot` moves. A standby is seeded by its owner.
    pub(crate) fn sender(&self, slot: Slot) -> usize {
        self.group(slot).places[0].host
    }

    pub(crate) fn way(&self, slot: Slot, to: usize) -> Way {
        self.group(slot).way(slot.place, to)
    }

    /// The room that `slot` would take on `to`.
    pub(crate) fn need(&self, slot: Slot, to: usize) -> i64 {
        match self.way(slot, to) {
            Way::Handover => 0,
            Way::Copy | Way::Changes => self.place(slot).space_bytes,
        }
    }

    /// The room on `host` that a copy may take at once, without making any other wait.
    pub(crate) fn free_now(&self, host: usize) -> i64 {
        let expected = self.books[host].expected.iter();
        self.fleet.hosts[host].room_bytes - expected.map(|it| self.need(*it, host)).sum::<i64>()
    }

    /// Whether the group of `slot` could be moved now, and has no other plans.
    pub(crate) fn is_at_rest(&self, slot: Slot) -> bool {
        let group = self.group(slot);
        !group.is_pinned && group.places.iter().all(|place| place.target().is_none())
    }

    /// The hosts on which the group of `slot` has or will have its other copies.
    pub(crate) fn others(&self, slot: Slot) -> impl Iterator<Item = usize> {
        let places = self.group(slot).places.iter().enumerate();
        let others = places.filter(move |(index, _)| *index != slot.place);
        others
            .flat_map(|(_, it)| [Some(it.host), it.target()])
            .flatten()
    }

    /// Whether another copy of the group of `slot` is, or will be, in the rack of `host`.
    pub(crate) fn shares_rack(&self, slot: Slot, host: usize) -> bool {
        let hosts = &self.fleet.hosts;
        let places = self.group(slot).places.iter().enumerate();
        // Standbys of different disks protect nothing from each other.
        let mut others = places.filter(|(index, _)| (*index == 0) != slot.is_owner());
        others.any(|(_, it)| {
            let all = [Some(it.host), it.target(), self.go_home.then_some(it.home)];
            (all.into_iter().flatten()).any(|other| hosts[other].rack == hosts[host].rack)
        })
    }

    /// A point to which [`Layout::undo_to`] can put the berths back.
    pub(crate) fn mark(&self) -> usize {
        self.undo.len()
    }

    pub(crate) fn undo_to(&mut self, mark: usize) {
        for (slot, berth) in self.undo.split_off(mark).into_iter().rev() {
            self.set_berth(slot, berth);
        }
        self.undo.truncate(mark);
    }

    /// Forgets the marks.
    pub(crate) fn settle(&mut self) {
        self.undo.clear();
    }

    pub(crate) fn set_berth(&mut self, slot: Slot, berth: Option<usize>) {
        let former = std::mem::replace(&mut self.place_mut(slot).berth, berth);
        self.undo.push((slot, former));
        if let Some(to) = former {
            remove(&mut self.books[to].expected, slot);
            self.shift(slot, to, -self.need(slot, to));
        }
        if let Some(to) = berth {
            self.books[to].expected.push(slot);
            self.shift(slot, to, self.need(slot, to));
        }
    }

    fn shift(&mut self, slot: Slot, to: usize, bytes: i64) {
        let Place { host, home, .. } = *self.place(slot);
        self.books[host].spare_bytes += bytes.signum() * self.place(slot).freed_bytes();
        self.books[to].spare_bytes -= bytes;
        self.books[home].owed_bytes.take();
    }

    /// The room that the natives of `host` would take if they came back.
    pub(crate) fn owed_bytes(&self, host: usize) -> i64 {
        let may_return = |slot: &&Slot| {
            let (group, place) = (self.group(**slot), self.place(**slot));
            let is_away = (group.places.iter()).all(|it| it.target().unwrap_or(it.host) != host);
            let has_seed = || place.host == host || group.seeds.contains(&host);
            let has_handoff = !slot.is_owner() || group.handoffs < HANDOFFS_MAX;
            is_away && (self.go_home || (has_handoff && has_seed()))
        };
        let away = self.books[host].natives.iter().filter(may_return);
        let count = || away.map(|slot| self.place(*slot).space_bytes).sum();
        *self.books[host].owed_bytes.get_or_init(count)
    }

    /// Notes that `slot` has been ordered to `to`.
    pub(crate) fn begin(&mut self, Move { slot, to }: Move) {
        self.set_berth(slot, None);
        let (way, need) = (self.way(slot, to), self.need(slot, to));
        let transfer = Transfer {
            to,
            way,
            share_left: 1.0,
        };
        self.place_mut(slot).transfer = Some(transfer);
        let group = &mut self.fleet.groups[slot.group];
        group.handoffs = group.handoffs.saturating_add(slot.is_owner().into());
        self.books[group.places[0].home].has_sent |= slot.is_owner();
        self.fleet.hosts[to].room_bytes -= need;
        self.shift(slot, to, need);
        self.list_transfer(slot, transfer);
        self.reclaim(to, slot.group);
    }

    /// Drops the stale copies on `host` that a new copy of `group` takes over or pushes out.
    fn reclaim(&mut self, host: usize, group: usize) {
        let mut room_bytes = self.fleet.hosts[host].room_bytes;
        let groups = &mut self.fleet.groups;
        for &stale in self.books[host].stale.iter().rev() {
            room_bytes -= groups[stale].places[0].space_bytes * i64::from(stale != group);
            if stale == group || room_bytes < 0 {
                groups[stale].seeds.retain(|seed| *seed != host);
            }
        }
        (self.books[host].stale).retain(|stale| groups[*stale].seeds.contains(&host));
        self.books[host].owed_bytes.take();
    }

    fn list_transfer(&mut self, slot: Slot, transfer: Transfer) {
        let sender = self.sender(slot);
        self.moving.push(slot);
        self.books[sender].sending.push(slot);
        self.books[transfer.to].arriving.push(slot);
        self.count_traffic(sender, transfer, 1);
    }

    fn count_traffic(&mut self, sender: usize, Transfer { to, way, .. }: Transfer, change: i64) {
        if way == Way::Copy {
            self.books[to].senders.count(sender, change);
            let (from, to) = (self.fleet.hosts[sender].rack, self.fleet.hosts[to].rack);
            if from != to {
                self.crossings[from][0].count(sender, change);
                self.crossings[to][1].count(sender, change);
            }
        }
    }

    /// Notes that the transfer of `slot` has ended.
    pub(crate) fn finish(&mut self, slot: Slot) {
        let Some(transfer) = self.place_mut(slot).transfer.take() else {
            return;
        };
        let (sender, from) = (self.sender(slot), self.place(slot).host);
        remove(&mut self.moving, slot);
        remove(&mut self.books[sender].sending, slot);
        remove(&mut self.books[transfer.to].arriving, slot);
        self.count_traffic(sender, transfer, -1);
        self.fleet.groups[slot.group].is_pinned = false;
        self.relocate(slot, transfer.to);
        if transfer.way == Way::Handover {
            self.relocate(Slot { place: 1, ..slot }, from);
        } else {
            self.fleet.hosts[from].room_bytes += self.place(slot).freed_bytes();
            self.fleet.groups[slot.group].seeds.push(from);
            self.books[from].stale.push(slot.group);
            self.books[from].has_lost_copies = true;
        }
    }

    fn relocate(&mut self, slot: Slot, to: usize) {
        let from = std::mem::replace(&mut self.place_mut(slot).host, to);
        remove(&mut self.books[from].residents, slot);
        self.books[to].residents.push(slot);
    }
}
