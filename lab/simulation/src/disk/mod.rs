//! A simulated directory that guarantees only what a real file system does.
//!
//! A power cut keeps any subset of the unsynced sectors, punched holes, changes of length and
//! changes to the directory. Any operation can be the one at which the process dies or the device
//! fails. Choices come from the thread's `fastrand`, which the caller must seed.

mod file;
mod inode;
mod memory;
mod shared_drive;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ownership::DiskId;
use tidewater_volume::BLOCK_BYTES;
use tidewater_volume::storage::{Directory, DriveCache, File, Limits, Metadata};

use file::Handle;
use inode::Inode;
pub use shared_drive::SharedDrive;

/// A queued operation ends by the time that it has been polled this often.
pub(crate) const TURNS_MAX: u8 = 4;

/// The name of a copy's image. [`Disk::has_dropped_writes`] reports this file's failed syncs.
pub(crate) const IMAGE: &str = "image";

/// Something that goes wrong at one storage operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process dies, and the page cache survives.
    Kill,
    /// The process dies, and any of the unsynced changes may be lost.
    PowerCut,
    /// One operation fails. If that is a sync, it drops some of what it should have written, and the
    /// drive may drop the unsynced writes of other files too.
    Error,
    /// There is no more space, until [`Disk::heal`].
    Full,
}

/// What is wrong with one block of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadSector {
    /// It reads as zeroes.
    Erased,
    /// It cannot be read until all of it has been written again.
    Unreadable,
    /// It cannot be written until it has been punched.
    Unwritable,
}

/// What a drive does with a write that it reports as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SilentFault {
    /// It changes one bit.
    Flipped,
    /// It writes nothing.
    Lost,
    /// It writes at this offset instead.
    Misplaced(u64),
}

/// One simulated directory, with the device under it. Clones refer to the same directory.
#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    files: Files,
    /// The host's shared memory, which is no part of any snapshot of the device.
    memory: BTreeMap<tidewater_volume::storage::Piece, memory::Pages>,
    is_memory_full: bool,
    limits: Limits,
    /// It takes the place of the one in `limits`. No time passes in a history, so by default it is zero.
    unreadable_time: Duration,
    /// The guest's disk whose copies the directory holds.
    disk_id: DiskId,
    /// Whether the files have been rolled back or damaged, or have run out of space, since
    /// [`Disk::take_harm`].
    is_harmed: bool,
    boots: u64,
    /// The next fault, and how many operations come before it.
    armed: Option<(Fault, u32)>,
    /// The crash since which every operation fails.
    crash: Option<Fault>,
    /// The free space of a disk that has filled up. With `None` there is no limit.
    room_bytes: Option<u64>,
    /// The drive whose space this shares with other directories, if any.
    shared_drive: Option<Arc<SharedDrive>>,
    /// The inodes that have been opened on that.
    handles: Vec<(usize, Weak<Handle>)>,
    has_dropped_writes: bool,
    /// Whether reads of the image have gone back to old data since the last restart.
    has_undone_writes: bool,
    /// What the running process knows of the drive's failures.
    drive_cache: Arc<DriveCache>,
    /// Set by a failed flush, after which a sync succeeds and makes nothing durable, until the file system is replayed.
    has_broken_journal: bool,
    /// Whether a power cut, an I/O error or a lack of space has struck since
    /// [`Disk::forget_faults`]. A kill does not count.
    has_met_fault: bool,
    hides_cache_identity: bool,
    /// Whether the image counts as being on another file system than the copy's other files.
    has_separate_image: bool,
    fails_syncs: bool,
    refuses_new_files: bool,
    /// The sectors of the image that cannot be read until they are rewritten.
    unreadable_sectors: Vec<u64>,
    /// Whether the disk is still full when its host starts again.
    stays_full: bool,
    frees_removed_files: bool,
    hole_searches: u64,
    /// Whether queued writes stay in flight.
    holds_writes: bool,
    /// How many writes were queued while that was so, and have not ended.
    held_writes: usize,
    drains: u64,
    syncs: u64,
    /// The file whose next write goes wrong, and how.
    silent_fault: Option<(PathBuf, SilentFault)>,
}

/// One atomic change to a directory. It makes each name refer to an inode, or removes that name.
type Relink = Vec<(PathBuf, Option<usize>)>;

/// Everything that is stored, both in the page cache and on the device.
#[derive(Clone, Debug, Default)]
pub(crate) struct Files {
    inodes: Vec<Inode>,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    unsynced: Vec<Relink>,
}

/// What the device under an image held at one instant.
#[derive(Clone, Debug)]
pub struct SavedImage(Inode);

/// What the device under a copy's other files held at one instant.
#[derive(Clone, Debug)]
pub struct SavedDirectory(Files);

thread_local! {
    static OTHER_THREAD: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) };
}

/// Runs `other` before each storage operation of `work`, as another thread might.
pub fn interleaved<T>(other: impl FnMut() + 'static, work: impl FnOnce() -> T) -> T {
    // Checksums lock the blocks of each operation, and `other` would wait for them for ever.
    if crate::drives::has_checksums() {
        return work();
    }
    let outer = OTHER_THREAD.replace(Some(Box::new(other)));
    let result = work();
    OTHER_THREAD.set(outer);
    result
}

/// Converts an offset or a count into an index.
pub(crate) fn index(number: u64) -> usize {
    usize::try_from(number).expect("simulated disks are small")
}

/// Keeps none, all or a share of `changes`. The extremes are likely, because they find the most
/// bugs.
fn keep_any<T>(changes: &mut Vec<T>) {
    let percent = [0, 10, 50, 90, 100][fastrand::usize(..5)];
    changes.retain(|_| fastrand::u8(..100) < percent);
}

fn relink(names: &mut BTreeMap<PathBuf, usize>, change: Relink) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

impl Files {
    /// Returns the room that the file `name` takes, with its inode.
    fn space_of(&self, name: &Path) -> u64 {
        (self.names.get(name)).map_or(0, |it| BLOCK_BYTES + self.inodes[*it].allocated_bytes())
    }

    fn change(&mut self, change: Relink) {
        relink(&mut self.names, change.clone());
        self.unsynced.push(change);
    }

    fn sync(&mut self) {
        self.unsynced
            .drain(..)
            .for_each(|change| relink(&mut self.durable_names, change));
    }

    fn lose_power(&mut self) {
        keep_any(&mut self.unsynced);
        self.sync();
        self.names = self.durable_names.clone();
        self.names
            .values()
            .for_each(|inode| self.inodes[*inode].lose_power());
    }
}

impl Disk {
    /// Makes an empty directory, whose volume will use `limits`.
    pub fn new(limits: Limits) -> Self {
        Self::for_disk(DiskId::nil(), limits)
    }

    /// Like [`Disk::new`], for the copies of one of a VM's several disks.
    pub(crate) fn for_disk(disk_id: DiskId, limits: Limits) -> Self {
        Self(Arc::new(
            State {
                limits,
                disk_id,
                ..State::default()
            }
            .into(),
        ))
    }

    pub(crate) fn disk_id(&self) -> DiskId {
        self.0.lock().disk_id
    }

    /// Returns whether the files have been rolled back or damaged, or have lacked space, since the last
    /// call. Nothing else may cost a standby its pins.
    pub(crate) fn take_harm(&self) -> bool {
        let state = &mut *self.0.lock();
        std::mem::replace(&mut state.is_harmed, state.room_bytes.is_some())
    }

    /// Lets `operations` more operations succeed, and makes the next one meet `fault`.
    pub fn arm(&self, fault: Fault, operations: u32) {
        self.0.lock().armed = Some((fault, operations));
    }

    /// Makes the next write to the file `name` meet `fault`.
    pub fn arm_silently(&self, name: &Path, fault: SilentFault) {
        self.0.lock().silent_fault = Some((name.into(), fault));
    }

    /// Returns whether the fault of [`Disk::arm_silently`] has yet to strike.
    pub fn is_armed_silently(&self) -> bool {
        self.0.lock().silent_fault.is_some()
    }

    /// Behaves from now on like Linux before 6.8, which cannot tell whether a page cache was kept.
    pub fn hide_cache_identity(&self) {
        self.0.lock().hides_cache_identity = true;
    }

    /// Says from now on that the image is on a file system of its own, as an imported one may be.
    pub fn separate_image(&self) {
        self.0.lock().has_separate_image = true;
    }

    /// Takes a snapshot of the image alone. It includes any of the image's unsynced changes.
    pub fn save_image(&self) -> SavedImage {
        let files = &self.0.lock().files;
        let mut image = files.inodes[files.names[Path::new(IMAGE)]].clone();
        image.lose_power();
        SavedImage(image)
    }

    /// Kills the process and puts a snapshot in place of the image. The other files stay as they are.
    pub fn revert_image(&self, saved_state: SavedImage) {
        self.crash(Fault::Kill);
        let State { files, boots, .. } = &mut *self.0.lock();
        files.inodes[files.names[Path::new(IMAGE)]] = saved_state.0;
        *boots += 1;
    }

    /// Takes a snapshot of the device that has every file but the image.
    pub fn save_beside_image(&self) -> SavedDirectory {
        let mut files = self.save_state();
        files.lose_power();
        SavedDirectory(files)
    }

    /// Kills the process and puts a snapshot in place of every file but the image.
    pub fn revert_beside_image(&self, SavedDirectory(mut saved_state): SavedDirectory) {
        self.crash(Fault::Kill);
        let State { files, boots, .. } = &mut *self.0.lock();
        let image = files.names[Path::new(IMAGE)];
        saved_state.inodes[image] = files.inodes[image].clone();
        *files = saved_state;
        *boots += 1;
    }

    /// Fails every read of these sectors of the image with `EIO` until they are rewritten, as ext4
    /// does with blocks whose writes have failed.
    pub fn make_unreadable(&self, sectors: impl Iterator<Item = u64>) {
        self.0.lock().unreadable_sectors.extend(sectors);
    }

    /// Fails every sync until [`Disk::heal`] in its first part, as a device that rejects writes does.
    pub fn fail_syncs(&self) {
        self.0.lock().fails_syncs = true;
    }

    /// Makes the drive fail a flush now, for a file that belongs to no copy.
    pub fn fail_flush(&self) {
        self.drop_drive_cache();
        let failure = || Err(io::Error::other("simulated failure of a flush"));
        self.drive_cache()
            .flush(failure)
            .expect_err("it has failed");
    }

    /// Returns whether the drive has failed a flush since the last restart.
    pub fn has_failed_flush(&self) -> bool {
        self.0.lock().has_broken_journal
    }

    /// Keeps the image's writes that are queued from now on in flight, until this is called with `false`.
    pub fn hold_writes(&self, holds_writes: bool) {
        self.0.lock().holds_writes = holds_writes;
    }

    /// Returns how often a file or the directory has been synced.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// Returns how often a caller has begun to wait for the writes that are in flight.
    pub fn drains(&self) -> u64 {
        self.0.lock().drains
    }

    /// Makes room, and cancels any fault that was armed.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        state.armed = None;
        state.fails_syncs = false;
        state.room_bytes = state.stays_full.then_some(0);
    }

    /// Takes all the free space now, as another process might, and again at each restart or
    /// [`Disk::heal`]. That lasts until [`Disk::make_room`].
    pub fn fill(&self) {
        self.0.lock().stays_full = true;
        self.0.lock().room_bytes = Some(0);
    }

    /// Gives a full disk the room of the files that are removed from now on. Otherwise another process takes that.
    pub fn free_removed_files(&self) {
        self.0.lock().frees_removed_files = true;
    }

    /// Undoes [`Disk::fill`].
    pub fn make_room(&self) {
        self.0.lock().stays_full = false;
        self.0.lock().room_bytes = None;
    }

    /// Returns whether the disk has filled up since it was last healed.
    pub fn is_full(&self) -> bool {
        self.0.lock().room_bytes.is_some()
    }

    /// Crashes the host now, with a kill or a power cut, unless it is down already.
    pub fn crash(&self, fault: Fault) {
        self.0.lock().crash.get_or_insert(fault);
    }

    /// Returns whether the host has crashed. If so, every operation fails until [`Disk::restart`].
    pub fn is_down(&self) -> bool {
        self.0.lock().crash.is_some()
    }

    /// Returns whether a failed sync may have cost the image writes since the last restart.
    pub fn has_dropped_writes(&self) -> bool {
        self.0.lock().has_dropped_writes
    }

    /// Returns whether the drive has dropped writes of the image from its cache since the last restart.
    pub(crate) fn has_undone_writes(&self) -> bool {
        self.0.lock().has_undone_writes
    }

    /// Returns how often a file was searched for its next hole, which walks all data up to that hole.
    pub fn hole_searches(&self) -> u64 {
        self.0.lock().hole_searches
    }

    /// Returns whether a power cut or an injected storage fault has struck since
    /// [`Disk::forget_faults`].
    pub(crate) fn has_met_fault(&self) -> bool {
        self.0.lock().has_met_fault
    }

    /// Makes [`Disk::has_met_fault`] disregard the faults that have struck so far.
    pub(crate) fn forget_faults(&self) {
        self.0.lock().has_met_fault = false;
    }

    /// Brings the host up again, and returns whether the image's unsynced writes may be gone. Files
    /// that were open before must not be used afterwards.
    pub fn restart(&self) -> bool {
        self.heal();
        let mut state = self.0.lock();
        trace!("  {:p}: restart after {:?}", self.0, state.crash);
        state.drive_cache = Arc::default();
        state.has_undone_writes = false;
        let lost_power = state.crash.take() == Some(Fault::PowerCut);
        if lost_power {
            state.memory.clear();
        }
        // This is the replayer's part. It leaves the shared memory as it is.
        let lost_power = std::mem::take(&mut state.has_broken_journal) || lost_power;
        if lost_power {
            state.files.lose_power();
            state.boots += 1;
            state.has_met_fault = true;
        }
        std::mem::take(&mut state.has_dropped_writes) || lost_power
    }

    /// Returns each file's name and length.
    pub fn list(&self) -> Vec<(PathBuf, u64)> {
        let files = &self.0.lock().files;
        files
            .names
            .iter()
            .map(|(name, inode)| (name.clone(), files.inodes[*inode].length()))
            .collect()
    }

    /// Returns the offsets in a file that are not padding. Those are the offsets of the bytes that
    /// are not 0, and of the seven bytes before each.
    pub fn used_bytes(&self, name: &Path) -> Vec<u64> {
        let files = &self.0.lock().files;
        let inode = &files.inodes[files.names[name]];
        let mut bytes = vec![0; index(inode.length()) + 7];
        inode.read(&mut bytes, 0);
        (0..)
            .zip(bytes.windows(8))
            .filter(|(_, window)| *window != [0; 8])
            .map(|(at, _)| at)
            .collect()
    }

    /// Flips bits in one byte of a file.
    pub fn damage(&self, name: &Path, offset: u64) {
        let State {
            files, is_harmed, ..
        } = &mut *self.0.lock();
        *is_harmed = true;
        files.inodes[files.names[name]].damage(offset);
    }

    /// Flips bits in one byte of the image, as a drive does. Nothing but the data shows that.
    pub fn rot(&self, offset: u64) {
        let files = &mut self.0.lock().files;
        files.inodes[files.names[Path::new(IMAGE)]].rot(offset);
    }

    /// Returns the blocks of a file that hold data, or none if it has an unreadable one already.
    pub fn sound_blocks(&self, name: &Path) -> Vec<u64> {
        let files = &self.0.lock().files;
        let inode = &files.inodes[files.names[name]];
        Vec::from_iter((inode.blocks().into_iter()).filter(|_| inode.unreadable.is_empty()))
    }

    /// Counts the blocks of a file that [`Disk::spoil`] has made unreadable. The file need not exist.
    pub(crate) fn unreadable_blocks(&self, name: &Path) -> u64 {
        let files = &self.0.lock().files;
        (files.names.get(name)).map_or(0, |inode| files.inodes[*inode].unreadable.len() as u64)
    }

    /// Fails every write to a file with an I/O error, until this is called with `false`.
    pub fn refuse_writes(&self, name: &Path, refuses: bool) {
        let files = &mut self.0.lock().files;
        files.inodes[files.names[name]].refuses_all_writes = refuses;
    }

    /// Like [`Disk::refuse_writes`], for each file that is created until this is called with `false`.
    pub fn refuse_writes_to_new_files(&self, refuses: bool) {
        self.0.lock().refuses_new_files = refuses;
    }

    /// Sets [`Limits::unreadable_time`].
    pub fn set_unreadable_time(&self, time: Duration) {
        self.0.lock().unreadable_time = time;
    }

    /// Makes the blocks readable again that [`Disk::spoil`] has made unreadable.
    pub fn make_readable(&self) {
        let inodes = &mut self.0.lock().files.inodes;
        inodes.iter_mut().for_each(|inode| inode.unreadable.clear());
    }

    /// Puts a bad sector into one block of a file.
    pub fn spoil(&self, name: &Path, block: u64, how: BadSector) {
        let state = &mut *self.0.lock();
        state.is_harmed = true;
        let inode = &mut state.files.inodes[state.files.names[name]];
        match how {
            BadSector::Erased => inode.erase(block),
            BadSector::Unreadable => drop(inode.unreadable.insert(block)),
            BadSector::Unwritable => drop(inode.unwritable.insert(block)),
        }
    }

    /// Says that unflushed writes may be gone at the next restart, which the copy must then admit.
    pub(crate) fn note_dropped_writes(&self) {
        self.0.lock().has_dropped_writes = true;
    }

    pub(crate) fn save_state(&self) -> Files {
        self.0.lock().files.clone()
    }

    /// Puts a snapshot back, which is like a power cut at the time it was taken.
    pub(crate) fn restore(&self, files: Files) {
        let mut state = self.0.lock();
        state.files = files;
        state.is_harmed = true;
        state.crash = Some(Fault::PowerCut);
    }

    /// Runs one of the simulation's own checks, which an armed fault does not strike.
    pub(crate) fn without_faults<T>(&self, look: impl FnOnce() -> T) -> T {
        let armed = self.0.lock().armed.take();
        let result = look();
        self.0.lock().armed = armed;
        result
    }

    fn begin_operation(&self) -> io::Result<()> {
        if let Some(mut other) = OTHER_THREAD.take() {
            other();
            OTHER_THREAD.set(Some(other));
        }
        let state = &mut *self.0.lock();
        match state.armed.take().filter(|_| state.crash.is_none()) {
            None => {}
            Some((fault, left @ 1..)) => state.armed = Some((fault, left - 1)),
            Some((Fault::Error, 0)) => {
                state.has_met_fault = true;
                return Err(io::Error::other("simulated I/O error"));
            }
            Some((Fault::Full, 0)) => (state.room_bytes, state.is_harmed) = (Some(0), true),
            Some((crash, 0)) => state.crash = Some(crash),
        }
        state.crash.map_or(Ok(()), |crash| {
            Err(io::Error::other(format!("simulated {crash:?}")))
        })
    }

    fn free_removed(&self, bytes: u64) {
        let state = &mut *self.0.lock();
        if let Some(room_bytes) = state
            .room_bytes
            .as_mut()
            .filter(|_| state.frees_removed_files)
        {
            *room_bytes += bytes;
        }
    }

    fn shared_drive(&self) -> Option<Arc<SharedDrive>> {
        self.0.lock().shared_drive.clone()
    }

    fn take_room(&self, bytes: u64) -> io::Result<()> {
        if bytes > 0
            && self
                .shared_drive()
                .is_some_and(|it| it.free_bytes() < bytes)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let state = &mut *self.0.lock();
        if let Some(room_bytes) = &mut state.room_bytes {
            state.has_met_fault |= *room_bytes < bytes;
            *room_bytes = room_bytes
                .checked_sub(bytes)
                .ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn operate<T>(&self, work: impl FnOnce(&mut Files) -> T) -> io::Result<T> {
        self.begin_operation()?;
        Ok(work(&mut self.0.lock().files))
    }

    fn handle(&self, name: &Path, inode: usize) -> Arc<dyn File> {
        let handle = Arc::new(Handle {
            disk: self.clone(),
            inode,
            name: name.into(),
            cache: self.drive_cache(),
        });
        if self.shared_drive().is_some() {
            (self.0.lock().handles).push((inode, Arc::downgrade(&handle)));
        }
        handle
    }

    fn drive_cache(&self) -> Arc<DriveCache> {
        Arc::clone(&self.0.lock().drive_cache)
    }

    /// Runs a sync, whose effect is `make_durable`. An error strikes either as the data is handed to the drive, which
    /// concerns only that file, or in the flush.
    fn sync_by(&self, make_durable: impl FnOnce()) -> io::Result<()> {
        self.0.lock().syncs += 1;
        if self.0.lock().fails_syncs {
            return Err(io::Error::other("simulated failure of every sync"));
        }
        if let Err(error) = self.begin_operation() {
            if !self.is_down()
                && crate::Drives::current() != crate::Drives::KeepingCaches
                && fastrand::bool()
            {
                self.fail_flush();
            }
            return Err(error);
        }
        self.drive_cache().flush(|| {
            if !self.has_failed_flush() {
                make_durable();
            }
            Ok(())
        })
    }

    /// Follows a failed flush. The drive may drop a part of the journal, and writes of the image, whichever file the
    /// flush was for. Those have bypassed the page cache, so reads return the old data at once.
    fn drop_drive_cache(&self) {
        let state = &mut *self.0.lock();
        state.has_broken_journal = true;
        state.has_dropped_writes = true;
        if let Some(image) = state.files.names.get(Path::new(IMAGE)) {
            state.has_undone_writes |= state.files.inodes[*image].drop_sectors();
        }
    }
}

impl Directory for Disk {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        let inode = self.operate(|files| files.names.get(name).copied())?;
        Ok(inode.map(|inode| self.handle(name, inode)))
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        self.take_room(BLOCK_BYTES)?;
        let refuses = self.0.lock().refuses_new_files;
        let inode = self.operate(|files| {
            let inode = files.inodes.len();
            files.inodes.push(Inode::default());
            files.inodes[inode].refuses_all_writes = refuses;
            files.change(vec![(name.into(), Some(inode))]);
            inode
        })?;
        Ok(self.handle(name, inode))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let freed_bytes = self.operate(|files| {
            let inode = *files.names.get(from).ok_or(io::ErrorKind::NotFound)?;
            let freed_bytes = files.space_of(to);
            files.change(vec![(from.into(), None), (to.into(), Some(inode))]);
            io::Result::Ok(freed_bytes)
        })??;
        self.free_removed(freed_bytes);
        Ok(())
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        let freed_bytes = self.operate(|files| {
            let freed_bytes = files.space_of(name);
            files.change(vec![(name.into(), None)]);
            freed_bytes
        })?;
        self.free_removed(freed_bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_by(|| self.0.lock().files.sync())
    }

    /// Reports the free space. A full disk often claims to have plenty, because real space can run
    /// out between this call and a write.
    fn free_bytes(&self) -> io::Result<u64> {
        self.begin_operation()?;
        if let Some(drive) = self.shared_drive() {
            return Ok(drive.free_bytes());
        }
        Ok(self
            .0
            .lock()
            .room_bytes
            .filter(|_| fastrand::bool())
            .unwrap_or(1 << 50))
    }

    fn memory(&self) -> &dyn tidewater_volume::storage::Memory {
        self
    }

    fn shares_space_with(&self, name: &Path) -> io::Result<bool> {
        Ok(name != Path::new(IMAGE) || !self.0.lock().has_separate_image)
    }

    fn cache_identity(&self, _name: &Path) -> Option<u64> {
        let state = self.0.lock();
        (!state.hides_cache_identity).then_some(state.boots)
    }

    /// A simulated rollback is that of a block device, which leaves no trace in a file's metadata.
    /// Only the image has any, and a write changes its times.
    fn metadata(&self, name: &Path) -> Option<Metadata> {
        let files = &self.0.lock().files;
        let image = files.names.get(name).map(|inode| &files.inodes[*inode]);
        (name == Path::new(IMAGE)).then_some(Metadata {
            device: (0, 0),
            inode: 0,
            created: (0, 0),
            changed: (image.map_or(0, Inode::modified), 0),
            modified: (image.map_or(0, Inode::modified), 0),
            was_last_written: true,
            can_revert_while_mounted: false,
        })
    }

    fn salt(&self) -> io::Result<u64> {
        Ok(fastrand::u64(..))
    }

    fn limits(&self) -> Limits {
        let state = self.0.lock();
        Limits {
            unreadable_time: state.unreadable_time,
            keeps_checksums: crate::drives::has_checksums(),
            ..state.limits
        }
    }
}
