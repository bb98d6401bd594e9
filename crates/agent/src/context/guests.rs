//! Which of the guests on this host get only errors or hang, for the reports.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::{DiskId, DiskName, PlainClient};

/// A guest that has no connection may be on its way back for this long. QEMU's NBD client tries at
/// least every 16 s while it has a request.
const RETURN_TIMEOUT: Duration = Duration::from_secs(20);

/// What is known of the guest behind one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum GuestActivity {
    /// Nothing is known to be wrong.
    Served,
    /// The guest gets only errors, because it is fenced or its writes may have been lost.
    Failing,
    /// The hypervisor has connected to a vhost-user socket, and has sent nothing for a long time.
    Mute,
}

/// One connection's entry in [`Guests`], which lasts for as long as the connection holds it.
pub(crate) type GuestEntry = Arc<Mutex<GuestActivity>>;

/// One connection. It may outlast its disk, whose name may then be given to another.
#[derive(Debug)]
struct Connected {
    disk: DiskId,
    name: DiskName,
    activity: Weak<Mutex<GuestActivity>>,
}

impl Connected {
    fn activity(&self) -> Option<GuestActivity> {
        self.activity.upgrade().map(|entry| *entry.lock())
    }
}

/// The disks that this host has a record of, and that are not deleted.
#[derive(Debug)]
pub(crate) struct KnownDisks {
    pub ids: BTreeSet<DiskId>,
    pub names: BTreeSet<DiskName>,
}

impl KnownDisks {
    /// Whether the disk that a guest has opened is deleted, and another has its name. Reports name disks, and
    /// so leave such a guest out.
    pub(crate) fn is_replaced(&self, id: DiskId, name: &DiskName) -> bool {
        // The export of a frozen view or a backup has no id.
        !id.is_nil() && !self.ids.contains(&id) && self.names.contains(name)
    }
}

/// The guests of this host's vhost-user sockets and NBD exports.
#[derive(Debug, Default)]
pub(crate) struct Guests {
    connected: Mutex<Vec<Connected>>,
    /// For each disk, when a client last asked for an export that will never work again.
    refused_at: Mutex<HashMap<DiskName, Instant>>,
    /// For each disk that is owned here, the writer that has last kept another client out, that client, and when.
    second_writers: Mutex<HashMap<DiskName, ([PlainClient; 2], Instant)>>,
}

impl Guests {
    /// Adds a connection to `disk`.
    pub(crate) fn add(&self, disk: DiskId, name: &DiskName) -> GuestEntry {
        let entry = Arc::new(Mutex::new(GuestActivity::Served));
        let mut connected = self.connected.lock();
        connected.retain(|other| other.activity.strong_count() > 0);
        connected.push(Connected {
            disk,
            name: name.clone(),
            activity: Arc::downgrade(&entry),
        });
        entry
    }

    /// Notes that a guest of `disk` tried to reconnect to an export that will never work again.
    pub(crate) fn note_refusal(&self, disk: &DiskName) {
        self.refused_at.lock().insert(disk.clone(), Instant::now());
    }

    /// Notes that `first` keeps `second` from writing to `disk`. Returns whether that is news.
    pub(crate) fn note_second_writer(
        &self,
        disk: DiskName,
        first: &PlainClient,
        second: &PlainClient,
    ) -> bool {
        let clients = [first.clone(), second.clone()];
        self.second_writers
            .lock()
            .insert(disk, (clients, Instant::now()))
            .is_none()
    }

    /// The disks to which two addresses have lately tried to write, with the first and the second.
    pub(crate) fn second_writers(&self) -> BTreeMap<DiskName, (PlainClient, PlainClient)> {
        let mut all = self.second_writers.lock();
        all.retain(|_, (_, at)| at.elapsed() < RETURN_TIMEOUT);
        BTreeMap::from_iter(
            all.iter()
                .map(|(disk, (clients, _))| (disk.clone(), clients.clone().into())),
        )
    }

    /// The disks that have a guest here which gets only errors.
    pub(crate) fn failing(&self, known: &KnownDisks) -> BTreeSet<DiskName> {
        let mut disks = self.disks_where(known, GuestActivity::Failing);
        let mut refused_at = self.refused_at.lock();
        refused_at.retain(|_, at| at.elapsed() < RETURN_TIMEOUT);
        disks.extend(refused_at.keys().cloned());
        disks
    }

    /// The disks that have a hypervisor here which does not set its connection up.
    pub(crate) fn mute(&self, known: &KnownDisks) -> BTreeSet<DiskName> {
        self.disks_where(known, GuestActivity::Mute)
    }

    fn disks_where(&self, known: &KnownDisks, activity: GuestActivity) -> BTreeSet<DiskName> {
        let connected = self.connected.lock();
        connected
            .iter()
            .filter(|it| it.activity() == Some(activity) && !known.is_replaced(it.disk, &it.name))
            .map(|it| it.name.clone())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_guest_of_a_deleted_disk_is_not_that_of_its_namesake() {
        let guests = Guests::default();
        let (deleted, namesake) = (DiskId::from_u128(1), DiskId::from_u128(2));
        let name = "db".parse().unwrap();
        let (idle, _served) = (guests.add(deleted, &name), guests.add(namesake, &name));
        *idle.lock() = GuestActivity::Failing;
        let known = |id| KnownDisks {
            ids: [id].into(),
            names: [name.clone()].into(),
        };
        assert!(guests.failing(&known(deleted)).contains(&name));
        assert!(guests.failing(&known(namesake)).is_empty());
    }
}
