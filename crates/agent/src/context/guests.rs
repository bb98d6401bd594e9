//! What the guests on this host are doing. A disk's owner asks whether a guest is running, to tell
//! a second boot from a migration, and the reports list the guests that get only errors.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName};
use tokio::sync::watch;

/// A guest that has no connection may be on its way back for this long. QEMU's NBD client tries at
/// least every 16 s while it has a request.
pub(crate) const RETURN_TIMEOUT: Duration = Duration::from_secs(20);

/// A drive that hangs delays an NBD guest's connection for at most this long. It is a judgement.
const STORING_MAX: Duration = Duration::from_secs(1);

/// What is known of the guest behind one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum GuestActivity {
    /// The guest is stopped, or it uses NBD, which does not show whether a guest runs.
    Unknown,
    /// The guest is running. It has no attachment's number until its first request on this host.
    Running(Option<AttachmentNumber>),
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
    /// The attachment whose NBD export it uses, if it does.
    export: Option<AttachmentNumber>,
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
        // The export of a snapshot or a backup has no id.
        !id.is_nil() && !self.ids.contains(&id) && self.names.contains(name)
    }
}

/// The guests of this host's vhost-user sockets and NBD exports.
#[derive(Debug, Default)]
pub(crate) struct Guests {
    connected: Mutex<Vec<Connected>>,
    /// The disk of each hypervisor that is connected over vhost-user, or may be about to reconnect.
    hypervisors: Mutex<Vec<Weak<DiskId>>>,
    /// Whether the agent has opened its sockets since it started. Until then it does not know who may return.
    pub has_opened_sockets: AtomicBool,
    /// For each disk, when a client last asked for an export that will never work again.
    refused_at: Mutex<HashMap<DiskName, Instant>>,
    /// The attachments that had an NBD guest when the agent last stopped, and have had no guest since.
    absent: Mutex<BTreeMap<DiskId, AttachmentNumber>>,
    /// How many NBD guests have connected, and how many of those the file of guests has been updated for.
    pub arrivals: watch::Sender<u64>,
    pub stored_arrivals: watch::Sender<u64>,
}

impl Guests {
    /// Adds a connection to `disk`, which uses the NBD export of the attachment `export` if that is given.
    pub(crate) fn add(
        &self,
        disk: DiskId,
        name: &DiskName,
        export: Option<AttachmentNumber>,
    ) -> GuestEntry {
        let entry = Arc::new(Mutex::new(GuestActivity::Unknown));
        let mut connected = self.connected.lock();
        connected.retain(|other| other.activity.strong_count() > 0);
        connected.push(Connected {
            disk,
            name: name.clone(),
            export,
            activity: Arc::downgrade(&entry),
        });
        entry
    }

    /// Counts a hypervisor on the vhost-user socket of `disk`, for as long as the result is kept.
    pub(crate) fn add_hypervisor(&self, disk: DiskId) -> Arc<DiskId> {
        let entry = Arc::new(disk);
        let mut hypervisors = self.hypervisors.lock();
        hypervisors.retain(|other| other.strong_count() > 0);
        hypervisors.push(Arc::downgrade(&entry));
        entry
    }

    /// The disks whose vhost-user socket has a hypervisor, or one that may be about to reconnect.
    pub(crate) fn hypervisors(&self) -> BTreeSet<DiskId> {
        let hypervisors = self.hypervisors.lock();
        (hypervisors.iter().filter_map(|it| Some(*it.upgrade()?))).collect()
    }

    /// Whether `disk` is one of those, or the agent has only just started and cannot tell yet.
    pub(crate) fn may_have_hypervisor(&self, disk: DiskId) -> bool {
        !self.has_opened_sockets.load(Ordering::SeqCst) || self.hypervisors().contains(&disk)
    }

    /// Takes these attachments to have NBD guests that have yet to reconnect.
    pub(crate) fn expect(&self, attachments: BTreeMap<DiskId, AttachmentNumber>) {
        *self.absent.lock() = attachments;
    }

    /// Notes that a guest has connected through an attachment of `disk`, after [`Guests::add`].
    pub(crate) fn note_return(&self, disk: DiskId) {
        self.absent.lock().remove(&disk);
    }

    /// Waits until the agent's next run would know of the NBD guests that have been added.
    pub(crate) async fn until_stored(&self) {
        self.arrivals.send_modify(|count| *count += 1);
        let (count, mut stored) = (*self.arrivals.borrow(), self.stored_arrivals.subscribe());
        let _late = tokio::time::timeout(STORING_MAX, stored.wait_for(|it| *it >= count)).await;
    }

    /// The disks whose NBD guests have yet to reconnect.
    pub(crate) fn absent(&self) -> Vec<DiskId> {
        self.absent.lock().keys().copied().collect()
    }

    /// The live attachments that have an NBD guest, connected or absent. The other absent guests are forgotten.
    pub(crate) fn on_nbd(
        &self,
        is_live: impl Fn(&DiskId, AttachmentNumber) -> bool,
    ) -> BTreeMap<DiskId, AttachmentNumber> {
        let mut attachments = {
            let mut absent = self.absent.lock();
            absent.retain(|disk, number| is_live(disk, *number));
            absent.clone()
        };
        let connected = self.connected.lock();
        let open = connected.iter().filter(|it| it.activity.strong_count() > 0);
        let exports = open.filter_map(|it| Some((it.disk, it.export?)));
        attachments.extend(exports.filter(|(disk, number)| is_live(disk, *number)));
        attachments
    }

    /// Notes that a guest of `disk` tried to reconnect to an export that will never work again.
    pub(crate) fn note_refusal(&self, disk: &DiskName) {
        self.refused_at.lock().insert(disk.clone(), Instant::now());
    }

    /// Whether the guest of this attachment is known to be running.
    pub(crate) fn is_running(&self, disk: DiskId, attachment: AttachmentNumber) -> bool {
        let is_its_guest = |activity| matches!(activity, GuestActivity::Running(number) if number.is_none_or(|number| number == attachment));
        (self.connected.lock().iter())
            .any(|it| it.disk == disk && it.activity().is_some_and(is_its_guest))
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
        let (guests, first) = (Guests::default(), AttachmentNumber(1));
        let (deleted, namesake) = (DiskId::from_u128(1), DiskId::from_u128(2));
        let name = "db".parse().unwrap();
        let (idle, _stopped) = (
            guests.add(deleted, &name, None),
            guests.add(namesake, &name, None),
        );
        *idle.lock() = GuestActivity::Running(Some(first));
        assert!(guests.is_running(deleted, first));
        assert!(!guests.is_running(namesake, first));

        *idle.lock() = GuestActivity::Failing;
        let known = |id| KnownDisks {
            ids: [id].into(),
            names: [name.clone()].into(),
        };
        assert!(guests.failing(&known(deleted)).contains(&name));
        assert!(guests.failing(&known(namesake)).is_empty());
    }
}
