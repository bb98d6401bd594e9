//! Creates, opens and deletes this host's copies of one disk, to match the disk's record.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tidewater_api::Filling;
use tidewater_ownership::{
    Change, CopyId, DiskRecord, DriveId, Epoch, Origin, Position, Retired, Role,
};
use tidewater_volume::storage::failed_flushes;
use tidewater_volume::{Identity, Volume, VolumeError, unblock};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::context::{Context, Holder, RecordCache};
use crate::copy::{self, LocalCopy};
use crate::drives::Drive;
use crate::host::copy_store::{CopyStore, StoreError};

/// An image that is in place keeps one of its drive's permits to start for no longer than this. Copying it
/// may take hours, and that must not hold up the drive's other copies. It is a judgement.
const IMPORT_PERMIT_TIME: Duration = Duration::from_secs(1);
/// The pause before another try at a copy that could not be opened or made. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Finds any copy on this host.
#[derive(Clone)]
pub(crate) struct Finder(pub Arc<super::Host>);

impl Finder {
    pub(super) fn copy(&self, id: CopyId) -> Option<Arc<LocalCopy>> {
        self.0.copy(id)
    }

    /// Like [`Finder::copy`], but waits for a copy that was found at start-up and is still being opened.
    async fn once_opened(&self, id: CopyId) -> Option<Arc<LocalCopy>> {
        for disk in self.0.disks() {
            let has_found_it = disk.unopened.lock().iter().any(|found| found.copy == id);
            if has_found_it {
                disk.opened.cancelled().await;
            }
        }
        self.copy(id)
    }
}

/// A copy that has just been opened or made, and the drive that it is on.
pub(super) struct Stored {
    pub volume: Volume,
    pub drive: Arc<Drive>,
}

/// One disk's copies on this host. There can be several, such as a stale copy and an incoming one.
///
/// One task, [`Disk::run`], makes every change to the set of copies. It deletes a copy only when
/// the registry has discarded that copy or deleted the disk. Ownership is left to each copy's own
/// task.
#[derive(Debug)]
pub(crate) struct Disk {
    pub(super) context: Arc<Context>,
    pub record_cache: RecordCache,
    pub copies: watch::Sender<BTreeMap<CopyId, Arc<LocalCopy>>>,
    /// The copies that should be here and could not be opened, made or deleted, with the reason.
    pub missing: Mutex<BTreeMap<CopyId, StoreError>>,
    /// The copies that exist on the host's drives, but are not open.
    pub unopened: Mutex<Vec<Identity>>,
    /// The progress of a new disk whose first contents are being copied.
    pub filling: Arc<Mutex<Option<Filling>>>,
    /// Where a client sends those contents, if the disk is uploaded.
    pub(super) upload: Mutex<Option<super::fill::UploadInbox>>,
    /// The drive on which a copy was last begun.
    pub chosen_drive: Mutex<Option<DriveId>>,
    /// The last replica on this host to which the owner has tried to open a stream, until that replica is open.
    called: Mutex<Option<CopyId>>,
    /// When the owner last tried to open a stream to this host, or to read a tail here.
    pub owner_called_at: Mutex<Option<Instant>>,
    /// Whether it is known that no import with `--move` is left to be ended on this host.
    pub(super) has_kept_taken_file: AtomicBool,
    /// Notified when a copy's storage has failed, so that the copy is opened again, or when a replica
    /// that was put off can be made.
    pub attention: Notify,
    /// Held while the copies are being changed.
    pub(super) busy: tokio::sync::Mutex<()>,
    /// Fires once the copies found at start-up have been opened.
    pub opened: CancellationToken,
    /// Fires once only a tombstone is left of the disk, and so no record will name the copies.
    pub deleted: CancellationToken,
}

impl Disk {
    pub(crate) fn new(context: &Arc<Context>) -> Self {
        Self {
            context: Arc::clone(context),
            record_cache: RecordCache::default(),
            copies: watch::Sender::default(),
            missing: Mutex::default(),
            unopened: Mutex::default(),
            filling: Arc::default(),
            upload: Mutex::default(),
            chosen_drive: Mutex::default(),
            called: Mutex::default(),
            owner_called_at: Mutex::default(),
            has_kept_taken_file: false.into(),
            attention: Notify::new(),
            opened: CancellationToken::new(),
            deleted: CancellationToken::new(),
            busy: tokio::sync::Mutex::new(()),
        }
    }

    pub(crate) fn copy(&self, id: CopyId) -> Option<Arc<LocalCopy>> {
        self.copies.borrow().get(&id).cloned()
    }

    /// Notes a copy that was found on a drive. The task opens it when it starts, or when the host's drives
    /// next change.
    pub(super) fn add_found(&self, identity: Identity) {
        let mut unopened = self.unopened.lock();
        let id = identity.copy;
        if self.copy(id).is_none() && unopened.iter().all(|found| found.copy != id) {
            unopened.push(identity);
        }
    }

    /// Notes that the owner is opening a stream to the replica `id`, which may therefore be made.
    pub(crate) fn expect_stream(&self, id: CopyId) {
        if self.copy(id).is_none() && self.called.lock().replace(id) != Some(id) {
            self.attention.notify_one();
        }
    }

    /// Waits for a copy that the record names to be opened or made. Returns `None` if that failed.
    pub(crate) async fn await_copy(&self, id: CopyId) -> Option<Arc<LocalCopy>> {
        let is_resolved = |copies: &BTreeMap<_, _>| {
            copies.contains_key(&id) || self.missing.lock().contains_key(&id)
        };
        self.copies
            .subscribe()
            .wait_for(is_resolved)
            .await
            .ok()?
            .get(&id)
            .cloned()
    }

    /// Returns why the copy is missing, or an empty string if it is not known to be.
    pub(crate) fn why_missing(&self, id: CopyId) -> String {
        self.missing
            .lock()
            .get(&id)
            .map(ToString::to_string)
            .unwrap_or_default()
    }

    /// Returns the roles that `record` gives this host's copies. A copy that may hold writes
    /// which the record knows nothing of counts as retired even if it is discarded, so it is neither
    /// deleted nor reused.
    ///
    /// So does a former owner that is to seed a new replica, until the present owner opens a stream. That
    /// owner may have died, and the seed is then all that is left. The replica is left out meanwhile.
    pub(crate) fn roles(&self, record: &DiskRecord) -> Vec<(CopyId, Role)> {
        let here = record
            .copies()
            .filter(|(location, _)| location.host == *self.context.name())
            .filter(|(location, role)| {
                *role != Role::Discarded || !record.is_in_use(location.copy)
            });
        let is_spared = |id| {
            self.copy(id).is_some_and(|copy| {
                let furthest = copy.volume.furthest_position(record);
                record.overlooks(
                    id,
                    copy.volume.epochs().won,
                    furthest,
                    copy.volume.notes().get().kept,
                )
            })
        };
        let mut roles = Vec::from_iter(here.map(|(location, role)| match role {
            Role::Discarded if is_spared(location.copy) => (location.copy, Role::Retired),
            _ => (location.copy, role),
        }));
        let is_seed =
            |id| record.retired_copy(id).is_some_and(Retired::is_seed) && self.copy(id).is_some();
        let is_put_off = |id| {
            record.replica_locations().any(|replica| replica.copy == id)
                && !record.retired.iter().any(|old| old.successor == Some(id))
                && self.copy(id).is_none()
                && *self.called.lock() != Some(id)
        };
        if roles.iter().any(|(id, _)| is_seed(*id)) && roles.iter().any(|(id, _)| is_put_off(*id)) {
            roles.retain(|(id, _)| !is_put_off(*id));
            let seeds = roles.iter_mut().filter(|(id, _)| is_seed(*id));
            seeds.for_each(|(_, role)| *role = Role::Retired);
        }
        roles
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.copies.borrow().is_empty()
            && self.unopened.lock().is_empty()
            && self.busy.try_lock().is_ok()
    }

    /// Opens the copies that were found at start-up, and from then on follows the record.
    pub(crate) async fn run(self: Arc<Self>, find: Finder) {
        tokio::select! {
            biased;
            () = self.follow_record(find) => {}
            never = self.migrate_copies() => match never {},
        }
    }

    async fn follow_record(&self, find: Finder) {
        let mut records = self.record_cache.subscribe();
        let mut drives = self.context.drives.subscribe();
        let mut failed_flushes = failed_flushes();
        let mut releasing = BTreeSet::new();
        let mut busy = self.busy.lock().await;
        self.open_found().await;
        self.opened.cancel();
        loop {
            records.mark_unchanged();
            if self.deleted.is_cancelled() {
                return self.delete_all_copies().await;
            }
            if drives.borrow_and_update().has_changed() {
                self.close_those_on_retired_drives().await;
                self.open_found().await;
                self.context.report_due.notify_one();
            }
            if let Some(record) = self.record_cache.record() {
                self.reconcile(&record, &find, &mut releasing, &drives)
                    .await;
            } else {
                self.open_found().await;
            }
            drop(busy);
            let is_retrying = self.lacks_a_needed_copy();
            tokio::select! {
                _ = records.changed() => {}
                _ = drives.changed() => drives.mark_changed(),
                () = self.attention.notified() => {}
                // The copies on a stopped drive are closed, so that their guests wait for a replay or a failover.
                _ = failed_flushes.changed() => {}
                () = self.deleted.cancelled() => {}
                () = tokio::time::sleep(RETRY_INTERVAL), if is_retrying => {}
            }
            busy = self.busy.lock().await;
        }
    }

    /// Tries to open the copies that were found at start-up. That needs no record, because a roll
    /// call must hear from them before there is one.
    async fn open_found(&self) {
        let found = self.unopened.lock().clone();
        for Identity {
            copy: id, image, ..
        } in found
        {
            let drive = self.context.drives.locate(id).ok().flatten();
            let permit = drive.as_ref().map(|drive| drive.start_permits.acquire());
            let mut permit = OptionFuture::from(permit).await;
            let mut opening = pin!(self.open(id));
            let opened = match timeout(IMPORT_PERMIT_TIME, &mut opening).await {
                Ok(opened) => opened,
                Err(_) => {
                    permit.take_if(|_| image.is_absolute());
                    opening.await
                }
            };
            match opened {
                Ok(Some(stored)) => self.adopt(stored),
                Ok(None) => self.forget_found(id),
                Err(error) => {
                    if !self.missing.lock().contains_key(&id) {
                        tracing::error!(copy = %id, %error, "cannot open a copy");
                    }
                    self.missing.lock().insert(id, error);
                }
            }
        }
    }

    /// Opens a copy on whichever drive it is. Returns `None` if no attached drive has it.
    pub(super) async fn open(&self, id: CopyId) -> Result<Option<Stored>, StoreError> {
        let is_only_copy = (self.record_cache.record())
            .is_some_and(|it| it.role(id) == Some(Role::Owner) && it.standby.is_none());
        Box::pin(super::relocation::open(&self.context, id, is_only_copy)).await
    }

    async fn close_those_on_retired_drives(&self) {
        let copies = self.copies.borrow().clone();
        for (id, copy) in copies {
            if self.context.drives.is_retired(&copy.drive) {
                tracing::warn!(copy = %id, "giving up a copy, because its drive is retired");
                self.close(id).await;
            }
        }
    }

    fn forget_found(&self, id: CopyId) {
        self.unopened.lock().retain(|found| found.copy != id);
    }

    /// Returns whether a missing copy is worth another try. Nothing waits for a retired one, which may
    /// never have been made, unless it is kept and only failed to open.
    fn lacks_a_needed_copy(&self) -> bool {
        let Some(record) = self.record_cache.record() else {
            return !self.unopened.lock().is_empty();
        };
        self.missing.lock().iter().any(|(id, error)| {
            record.role(*id) != Some(Role::Retired)
                || (record.keep_reason(*id).is_some() && matches!(error, StoreError::Io(_)))
        })
    }

    /// Opens or makes each copy that `record` wants here, and deletes each that it discards.
    /// `releasing` holds the deleted copies that the registry is being asked to drop from the
    /// record. `changes` says whether the drives have changed since their copies were last opened.
    async fn reconcile(
        &self,
        record: &Arc<DiskRecord>,
        find: &Finder,
        releasing: &mut BTreeSet<CopyId>,
        changes: &watch::Receiver<()>,
    ) {
        self.keep_taken_file(record).await;
        let roles = self.roles(record);
        let unopened = self.unopened.lock().clone();
        self.missing.lock().retain(|id, _| {
            roles
                .iter()
                .any(|(copy, role)| copy == id && *role != Role::Discarded)
                || unopened.iter().any(|found| found.copy == *id)
        });
        // Wanted copies are made first, because a new replica may take over a discarded copy's
        // image.
        for &(id, role) in roles.iter().filter(|(_, role)| *role != Role::Discarded) {
            if self
                .copy(id)
                .is_some_and(|copy| copy.volume.image().failure().is_some())
            {
                tracing::error!(disk = %record.name, "a sync failed; closing the copy, which must be opened anew");
                self.close(id).await;
            }
            let has_failed_for_good =
                record.epoch == Epoch::UNINITIALIZED && self.missing.lock().contains_key(&id);
            if self.copy(id).is_some() || has_failed_for_good {
                continue;
            }
            match self.provide(record, id, role, find).await {
                Ok(stored) => self.adopt(stored),
                Err(error) => {
                    let is_new = !self.missing.lock().contains_key(&id);
                    if is_new && role == Role::Retired {
                        tracing::debug!(disk = %record.name, copy = %id, %error, "no old copy");
                    } else if is_new {
                        tracing::error!(disk = %record.name, copy = %id, ?role, %error, "no copy");
                    }
                    if matches!(error, StoreError::DirectoryGone) {
                        self.forget_found(id);
                    }
                    self.missing.lock().insert(id, error);
                    self.copies.send_modify(|_| {});
                }
            }
            self.context.report_due.notify_one();
        }
        for &(id, _) in roles.iter().filter(|(_, role)| *role == Role::Discarded) {
            if !releasing.contains(&id) && self.discard(record, id, changes).await {
                releasing.insert(id);
            }
        }
        releasing.retain(|id| record.role(*id) == Some(Role::Discarded));
    }

    /// Opens the copy `id`, or makes it if it does not exist. A new replica starts from the image
    /// of a discarded copy if there is one. An owner is made only while its disk is uninitialized,
    /// so that a lost copy is never replaced by an empty one.
    async fn provide(
        &self,
        record: &Arc<DiskRecord>,
        id: CopyId,
        role: Role,
        find: &Finder,
    ) -> Result<Stored, StoreError> {
        let record = Arc::clone(record);
        // While a roll call is undecided, an empty replica would answer in place of the lost one.
        let may_make_replica = matches!(role, Role::Incoming | Role::Standby)
            && (record.provisional.is_none() || record.is_rebuilding(id));
        match self.open(id).await {
            Ok(Some(stored)) => return Ok(stored),
            Err(StoreError::Io(error))
                if may_make_replica && self.may_start_over(&record, id, &error) =>
            {
                tracing::error!(disk = %record.name, %error, "starting a damaged replica over");
                let drive = self.context.drives.locate(id)?.ok_or(error)?;
                let make = move |store: CopyStore| Ok(store.create_replica(&record, id)?);
                return self.make(drive, make).await;
            }
            Err(error) => return Err(error),
            Ok(None) => {}
        }
        let is_new_disk = record.epoch == Epoch::UNINITIALIZED;
        if !(may_make_replica || is_new_disk) || self.has_held_data(id) {
            self.context.drives.expect_none_missing()?;
        }
        if may_make_replica {
            match self.make_successor(&record, id).await? {
                Some(stored) => Ok(stored),
                None => self.make_replica(record, id).await,
            }
        } else if is_new_disk {
            self.make_owner(record, id, find).await
        } else {
            Err(StoreError::DirectoryGone)
        }
    }

    /// Returns whether the replica `id`, which has failed to open with `error`, may lose every file but
    /// its image. It may be the disk's last copy, until the owner calls to fill it again.
    fn may_start_over(&self, record: &DiskRecord, id: CopyId, error: &io::Error) -> bool {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        let has_no_data = matches!(cause, Some(VolumeError::ImageMissing { .. }));
        let has_source = *self.called.lock() == Some(id) || record.is_rebuilding(id);
        error.kind() == io::ErrorKind::InvalidData && (has_no_data || has_source)
    }

    /// Returns whether a controller has seen the copy hold any of the disk.
    fn has_held_data(&self, id: CopyId) -> bool {
        let cached_record = self.record_cache.cached_record();
        let mark = cached_record.and_then(|cached| cached.high_water_marks?.get(&id).copied());
        mark > Some(Position::default())
    }

    async fn make_replica(
        &self,
        record: Arc<DiskRecord>,
        id: CopyId,
    ) -> Result<Stored, StoreError> {
        let seeds = self
            .roles(&record)
            .into_iter()
            .filter(|(_, role)| *role == Role::Discarded);
        // A file that is in place goes back to its operator. A bad sector would stay, unless its block has changed.
        let seed = (seeds.filter_map(|(seed, _)| self.copy(seed)))
            .filter(|seed| seed.volume.unreadable().get().is_empty())
            .rfind(|seed| !seed.volume.identity().is_in_place());
        let drives = &self.context.drives;
        let image =
            (seed.as_ref()).map(|seed| (&seed.drive, seed.volume.image().allocated_bytes()));
        let drive = drives.choose(id, record.size_bytes, 0, image)?;
        let Some(seed) = seed.filter(|seed| Arc::ptr_eq(&seed.drive, &drive)) else {
            let make = move |store: CopyStore| Ok(store.create_replica(&record, id)?);
            return self.make(drive, make).await;
        };
        let is_closed = self.close(seed.id()).await;
        let make = move |store: CopyStore| {
            Ok(store.create_from_seed(&record, id, &seed.volume, is_closed)?)
        };
        self.make(drive, make).await
    }

    /// Makes the first copy of a disk.
    async fn make_owner(
        &self,
        record: Arc<DiskRecord>,
        id: CopyId,
        find: &Finder,
    ) -> Result<Stored, StoreError> {
        let drives = &self.context.drives;
        match record.origin.clone() {
            Origin::Zeroes if record.provisioning.is_thick() => self.make_thick(record).await,
            Origin::Zeroes => {
                let drive = drives.choose(id, record.size_bytes, record.size_bytes, None)?;
                let make = move |store: CopyStore| Ok(store.create_empty(&record, id)?);
                self.make(drive, make).await
            }
            Origin::Import {
                path,
                is_declared_raw,
                ..
            } => self.import_raw(record, path, is_declared_raw, false).await,
            Origin::Raw {
                path,
                is_declared_raw,
                is_moved,
            } => {
                self.import_raw(record, path, is_declared_raw, is_moved)
                    .await
            }
            Origin::Upload { data_bytes } => self.receive_upload(record, data_bytes).await,
            Origin::Qcow2 { path } => self.convert_qcow2(record, path).await,
            Origin::Template { disk, name, .. } => {
                self.copy_template(record, disk, name, find).await
            }
            Origin::Recovery { from } | Origin::CommonPoint { from, .. } => {
                let source = find.once_opened(from).await.ok_or(StoreError::SourceGone)?;
                let mut held = None;
                if let Origin::CommonPoint { cut, .. } = record.origin {
                    let reader = (self.context.common_points).held_reader(
                        Holder::Recovery,
                        source.volume.identity().disk,
                        cut,
                    );
                    held = Some(reader.ok_or(StoreError::CommonPointGone)?);
                }
                let drive = drives.choose(
                    id,
                    record.size_bytes,
                    source.volume.image().allocated_bytes(),
                    None,
                )?;
                let context = Arc::clone(&self.context);
                let make = move |store: CopyStore| {
                    store.recover(&record, id, &source.volume, held, &context)
                };
                self.make(drive, make).await
            }
        }
    }

    pub(super) async fn make(
        &self,
        drive: Arc<Drive>,
        make: impl FnOnce(CopyStore) -> Result<Volume, StoreError> + Send + 'static,
    ) -> Result<Stored, StoreError> {
        let volume = self.work_on(&drive, make).await?;
        Ok(Stored { volume, drive })
    }

    /// Runs a step in the making of a copy on `drive`, on a thread that may block.
    pub(super) async fn work_on<T: Send + 'static>(
        &self,
        drive: &Arc<Drive>,
        work: impl FnOnce(CopyStore) -> T + Send + 'static,
    ) -> T {
        let store = CopyStore::new(&self.context, drive);
        *self.chosen_drive.lock() = drive.id();
        let _making = Arc::clone(&drive.making);
        unblock(move || work(store)).await
    }

    /// Deletes a discarded copy, and starts to tell the registry. Returns whether the copy was
    /// deleted.
    async fn discard(
        &self,
        record: &DiskRecord,
        id: CopyId,
        changes: &watch::Receiver<()>,
    ) -> bool {
        // A copy on a drive that has just come back must first be opened, so that `roles` can spare it.
        let drives = &self.context.drives;
        let drive = match drives.locate(id) {
            _ if changes.has_changed().unwrap_or(false) => return false,
            Ok(Some(drive)) if drive.holds(id) => Some(drive),
            Ok(drive) if drives.expect_none_missing().is_ok() => drive,
            _ => return false,
        };
        if let Err(error) = self.close_and_delete(id, drive).await {
            tracing::error!(disk = %record.name, copy = %id, %error, "cannot delete a copy");
            self.missing.lock().insert(id, StoreError::Delete(error));
            return false;
        }
        self.forget_found(id);
        // The leader may be waiting for this space.
        self.context.report_due.notify_one();
        let context = Arc::clone(&self.context);
        let disk = record.id;
        tokio::spawn(async move {
            let release = Change::Release { copy: id };
            context
                .compare_and_swap(disk, release, Position::default(), false)
                .await
        });
        true
    }

    /// Closes a copy, and frees whatever it has on `drive`.
    async fn close_and_delete(&self, id: CopyId, drive: Option<Arc<Drive>>) -> io::Result<()> {
        let open = self.copy(id);
        let is_closed = self.close(id).await;
        let Some(drive) = drive else { return Ok(()) };
        let store = CopyStore::new(&self.context, &drive);
        let delete = move || {
            store.delete(id)?;
            (open.filter(|_| is_closed)).inspect(|copy| copy.free_deleted_image());
            // Writes that wait for this space must not give up before it is free.
            drive.pressure.set_stale(id, false);
            Ok(())
        };
        unblock(delete).await
    }

    /// Deletes the copies of a deleted disk, which a rollback of the data directory has brought
    /// back. A copy that cannot be deleted is found again at the agent's next start.
    async fn delete_all_copies(&self) {
        let copies = self.copies.borrow().clone();
        for (id, copy) in copies {
            match self
                .close_and_delete(id, Some(Arc::clone(&copy.drive)))
                .await
            {
                Ok(()) => tracing::info!(copy = %id, "deleted a copy that had outlived its disk"),
                Err(error) => tracing::error!(copy = %id, %error, "cannot delete a copy"),
            }
        }
        self.missing.lock().clear();
        self.unopened.lock().clear();
    }

    /// Starts the task of a copy that has just been opened or made.
    pub(super) fn adopt(&self, Stored { volume, drive }: Stored) {
        let copy = copy::start(&self.context, &self.record_cache, volume, drive);
        self.missing.lock().remove(&copy.id());
        self.forget_found(copy.id());
        self.called.lock().take_if(|called| *called == copy.id());
        self.copies.send_modify(|copies| {
            copies.insert(copy.id(), copy);
        });
    }

    /// Stops a copy for good. Returns whether its image was left durable.
    pub(super) async fn close(&self, id: CopyId) -> bool {
        let Some(copy) = self.copy(id) else {
            return false;
        };
        // A roll call must not take the copy for gone while it is being opened anew.
        self.unopened.lock().push(copy.volume.identity().clone());
        copy.volume.refuse();
        // A request that is still inside could write to an image that another copy has taken over.
        copy.volume.gate().drained().await;
        let closed = copy::stop(&copy).await;
        self.copies.send_modify(|copies| {
            copies.remove(&id);
        });
        closed
            .inspect_err(|error| tracing::warn!(copy = %id, %error, "closed uncleanly"))
            .is_ok()
    }
}
