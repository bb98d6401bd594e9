//! This host's disks and storage.
//!
//! [`Host`] holds one [`Disk`] for each disk that the host has a part in, and each of those keeps
//! its copies in line with the disk's record. [`copy_store`] does the file operations. [`drive_watch`]
//! attaches the drives that hold the copies, and [`reserve`] sets space aside on each. [`fill`] copies
//! the first contents of a new disk, and [`migration`] gives a copy that is in use a new image, which may be
//! part of its [`relocation`] to another drive.

pub(crate) mod copy_store;
pub(crate) mod cuts;
pub(crate) mod disk;
pub(crate) mod drive_watch;
pub(crate) mod fill;
pub(crate) mod import;
mod imported_file;
mod last_points;
pub(crate) mod migration;
mod relocation;
pub(crate) mod reserve;
mod succession;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use tidewater_api::agent::Verified;
use tidewater_ownership::{AttachmentNumber, CopyId, DiskId, DiskName, DiskRecord};
use tidewater_volume::Identity;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::context::Remembered;
use crate::context::{Context, KnownDisks, RecordCache};
use crate::copy::LocalCopy;
use crate::export::remote_clients::Ends;
use crate::export::{Connections, GuestList, OldList, Runs, find_sockets};
use crate::host::disk::Disk;

/// The disks on this host, and the guests that are connected to it. There is one for each agent.
///
/// The orders change it, and the reports describe it. Any thread may read it.
#[derive(Debug)]
pub(crate) struct Host {
    pub context: Arc<Context>,
    disks: Mutex<HashMap<DiskId, (Arc<Disk>, AbortHandle)>>,
    /// Whether any orders have come since the agent started. Subscribers are woken by all new
    /// orders.
    pub has_orders: watch::Sender<bool>,
    /// The disks whose records the last orders have left out, because they are not settled.
    pub unsettled: Mutex<BTreeSet<DiskName>>,
    /// Orders each new guest's writes after those of the dead guests before it.
    pub connections: Connections,
    /// The NBD connections from other machines, including those that the last agent has left.
    pub remote_clients: Remembered<Vec<Ends>>,
    /// The processes that use each disk through an attachment to this host.
    pub runs: Mutex<HashMap<DiskId, Arc<Runs>>>,
    pub old_list: OldList,
    /// The clients that have been let into attachments, and may still be there.
    pub guest_list: GuestList,
    /// The disks that the last orders attach to this host.
    pub attached: Mutex<HashMap<DiskId, RecordCache>>,
    /// The vhost-user socket of each attached disk, or the message that reports why there is none.
    pub sockets: Mutex<BTreeMap<DiskName, Result<PathBuf, String>>>,
    /// The disks whose sockets were there as the agent started, and that no orders have attached since.
    pub found_sockets: Mutex<BTreeSet<DiskName>>,
    /// The bytes that guests on this host have written to owners on other hosts.
    pub forwarded_bytes: AtomicU64,
    /// The host tasks in the orders, and the results of those that have ended, as they are
    /// reported.
    pub host_tasks: Mutex<BTreeMap<u64, Option<Result<Verified, String>>>>,
}

/// Counts one guest's connection for as long as it is held.
#[derive(Debug)]
pub(crate) struct GuestConnection {
    pub host: Arc<Host>,
    disk: (DiskName, DiskId),
}

impl Host {
    pub(crate) fn new(context: Arc<Context>) -> Arc<Self> {
        let found_sockets = context.config.vhost_dir.as_deref().map(find_sockets);
        Arc::new(Self {
            found_sockets: Mutex::new(found_sockets.unwrap_or_default()),
            remote_clients: Remembered::load(context.config.data.join("clients.json")),
            guest_list: GuestList::load(&context.config),
            old_list: OldList::load(&context.config),
            context,
            disks: Mutex::default(),
            has_orders: watch::Sender::new(false),
            unsettled: Mutex::default(),
            connections: Connections::default(),
            runs: Mutex::default(),
            attached: Mutex::default(),
            sockets: Mutex::default(),
            forwarded_bytes: 0.into(),
            host_tasks: Mutex::default(),
        })
    }

    /// Returns the group of threads for a guest that follows the disk of `record`. A guest that has migrated
    /// ahead of its disk gets that of the move's destination, if that copy exists already.
    pub(crate) fn group_of_guest(&self, record: &tidewater_ownership::DiskRecord) -> u64 {
        let context = &self.context;
        let destination = record.moving.as_ref().map(|job| &job.to);
        let mut copies = [&record.owner].into_iter().chain(destination);
        let copy = copies.find(|copy| copy.host == *context.name());
        let id = copy.unwrap_or(&record.owner).copy;
        if let Some(copy) = self.disk(record.id).and_then(|disk| disk.copy(id)) {
            return copy.thread_group;
        }
        let drive = context.drives.locate(id);
        drive
            .ok()
            .flatten()
            .map_or(crate::threads::NO_DRIVE, |drive| drive.device)
    }

    /// Returns the disk. If it is new here, this starts its task.
    pub(crate) fn ensure_disk(self: &Arc<Self>, id: DiskId) -> Arc<Disk> {
        let mut disks = self.disks.lock();
        let (disk, _) = disks.entry(id).or_insert_with(|| {
            let disk = Arc::new(Disk::new(&self.context));
            let find = disk::Finder(Arc::clone(self));
            let task = self.context.runtime.spawn(Arc::clone(&disk).run(find));
            (disk, task.abort_handle())
        });
        Arc::clone(disk)
    }

    /// Has the copies `found` opened, and returns their disks.
    pub(crate) fn add_found(self: &Arc<Self>, found: Vec<Identity>) -> Vec<Arc<Disk>> {
        // The task of a deleted disk has ended, and would open nothing.
        self.disks.lock().retain(|_, (_, task)| !task.is_finished());
        let add = |identity: Identity| {
            let disk = self.ensure_disk(identity.disk);
            disk.add_found(identity);
            disk
        };
        found.into_iter().map(add).collect()
    }

    /// Forgets the disks that have nothing here, apart from those that are `wanted`.
    pub(crate) fn prune(&self, wanted: impl Fn(&DiskId) -> bool) {
        let mut disks = self.disks.lock();
        let idle = disks.extract_if(|id, (disk, _)| {
            let is_known = disk.record_cache.record().is_some() || disk.deleted.is_cancelled();
            !wanted(id) && is_known && disk.is_idle()
        });
        idle.for_each(|(_, (_, task))| task.abort());
    }

    pub(crate) fn disk(&self, id: DiskId) -> Option<Arc<Disk>> {
        self.disks.lock().get(&id).map(|(disk, _)| Arc::clone(disk))
    }

    pub(crate) fn disks(&self) -> Vec<Arc<Disk>> {
        self.disks
            .lock()
            .values()
            .map(|(disk, _)| Arc::clone(disk))
            .collect()
    }

    /// Returns each disk with its cached record, leaving out those that are known to be deleted.
    pub(crate) fn records(&self) -> impl Iterator<Item = (Arc<Disk>, Arc<DiskRecord>)> {
        let known = self
            .disks()
            .into_iter()
            .filter_map(|disk| disk.record_cache.record().map(|record| (disk, record)));
        known.filter(|(_, record)| !record.deleted)
    }

    pub(crate) fn copies(&self) -> Vec<Arc<LocalCopy>> {
        let of = |disk: Arc<Disk>| disk.copies.borrow().values().cloned().collect::<Vec<_>>();
        self.disks().into_iter().flat_map(of).collect()
    }

    pub(crate) fn copy(&self, id: CopyId) -> Option<Arc<LocalCopy>> {
        self.disks().iter().find_map(|disk| disk.copy(id))
    }

    /// Waits until the agent has received orders at least once.
    pub(crate) async fn await_first_orders(&self) {
        let mut orders = self.has_orders.subscribe();
        let waited = orders.wait_for(|has_orders| *has_orders).await;
        waited.expect("the host keeps the sender alive");
    }

    /// Waits until orders have come, and for as long as they withhold the only record of `disk`.
    pub(crate) async fn await_record(&self, disk: &DiskName) {
        let is_withheld = || {
            self.unsettled.lock().contains(disk)
                && self.records().all(|(_, record)| record.name != *disk)
        };
        let mut orders = self.has_orders.subscribe();
        let waited = orders
            .wait_for(|has_orders| *has_orders && !is_withheld())
            .await;
        waited.expect("the host keeps the sender alive");
    }

    /// Counts a guest's connection to a disk in the reports, until the result is dropped.
    pub(crate) fn count_guest(self: &Arc<Self>, id: DiskId, name: &DiskName) -> GuestConnection {
        let disk = (name.clone(), id);
        *self
            .context
            .guest_counts
            .lock()
            .entry(disk.clone())
            .or_default() += 1;
        self.context.report_due.notify_one();
        GuestConnection {
            host: Arc::clone(self),
            disk,
        }
    }

    /// Returns the live attachments to this host, according to the cached records.
    pub(crate) fn attachment_numbers(&self) -> BTreeMap<DiskName, AttachmentNumber> {
        let number = |record: Arc<DiskRecord>| {
            Some((
                record.name.clone(),
                record.attachments.on(self.context.name())?.number,
            ))
        };
        self.attached
            .lock()
            .values()
            .filter_map(RecordCache::record)
            .filter_map(number)
            .collect()
    }

    /// Returns the disks that have a copy or an attachment here.
    pub(crate) fn known_disks(&self) -> KnownDisks {
        let mut records = Vec::from_iter(self.records().map(|(_, record)| record));
        records.extend(
            self.attached
                .lock()
                .values()
                .filter_map(RecordCache::record),
        );
        records.retain(|record| !record.deleted);
        KnownDisks {
            ids: records.iter().map(|record| record.id).collect(),
            names: records.iter().map(|record| record.name.clone()).collect(),
        }
    }

    /// Counts the guests' connections by their disk's name. Also returns the disks that they have opened under
    /// each name that is not `known`. Both are taken at one moment, or a new guest could pass for an old one.
    pub(crate) fn guests(&self, known: &KnownDisks) -> GuestCounts {
        let mut counts = GuestCounts::default();
        for ((name, id), count) in self.context.guest_counts.lock().iter() {
            if !known.is_replaced(*id, name) {
                *counts.all.entry(name.clone()).or_default() += count;
            }
            if id.is_nil() {
                counts.tools.insert(name.clone(), *count);
            }
            if !known.names.contains(name) {
                counts.foreign.entry(name.clone()).or_default().insert(*id);
            }
        }
        (counts.foreign).retain(|_, ids| !ids.iter().any(DiskId::is_nil));
        counts
    }
}

/// A host's connections at one moment, as [`tidewater_api::agent::Report`] gives them.
#[derive(Debug, Default)]
pub(crate) struct GuestCounts {
    pub all: BTreeMap<DiskName, u32>,
    pub tools: BTreeMap<DiskName, u32>,
    pub foreign: BTreeMap<DiskName, BTreeSet<DiskId>>,
}

impl GuestConnection {
    /// Whether the guest's disk, of which this host has a copy, is thin.
    pub(crate) fn has_thin_disk(&self) -> bool {
        let record = (self.host.disk(self.disk.1)).and_then(|disk| disk.record_cache.record());
        record.is_none_or(|record| record.provisioning.is_thin())
    }
}

impl Drop for GuestConnection {
    fn drop(&mut self) {
        let mut guests = self.host.context.guest_counts.lock();
        *guests
            .get_mut(&self.disk)
            .expect("this connection was counted") -= 1;
        guests.retain(|_, count| *count > 0);
        self.host.context.report_due.notify_one();
    }
}
