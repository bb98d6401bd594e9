//! Space that a host sets aside, so that it can still be evacuated once its file system is full.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, ReentrantMutex};

use super::catch_ups::CrowdedCatchUps;
use super::failed_tries::{PointKeeper, UnreadableTimes};
use super::local::{SPARE_BYTES, Spares};
use super::overwritten::OverwrittenOnDrive;
use super::room::Sharers;
use super::{Allocation, Directory, File, Limits, Metadata, is_out_of_space};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory, pieces};

/// The name of the reserve's file, in the directory that is given to [`Reserve::open`].
pub const RESERVE_FILE: &str = "reserve";

/// This much is freed on top of what an operation writes, for the file system's own metadata, and
/// twice as much at each further attempt. It starts low because another process may take the rest.
const METADATA_BYTES: u64 = 16 << 10;
/// The reserve is allocated this much at a time, because Btrfs frees no part of an extent before all of it.
const PIECE_BYTES: u64 = 256 << 10;
/// How often space is freed for one operation. This bounds what is lost to a process that takes
/// every block as soon as it is free.
const ATTEMPTS_MAX: usize = 8;
/// The headroom on a file system whose size is not known.
const DEFAULT_HEADROOM_BYTES: u64 = 8 << 20;

/// A file of allocated blocks that holds no data. All copies on one file system share it.
///
/// Some writes must succeed on a full file system: the log, the change index,
/// trims, and guests' writes that have already been acknowledged. Each goes
/// through [`Reserve::spend`], which shortens the file when the write finds no room.
///
/// All other writes may take new blocks only while the reserve is *whole*, which means that it has
/// its full size. So space that becomes free goes to the reserve first.
///
/// A reserve is *withheld* if the blocks that it frees may go to somebody else for good, as to root's share
/// of an ext4. Nothing is then promised from it. Logs have their blocks ahead of time, and a new one
/// takes the place of a spare file that has some.
///
/// The default reserve has no file. It is always whole, and has nothing to give.
#[derive(Debug, Default)]
pub struct Reserve {
    directory: Option<Arc<dyn Directory>>,
    /// Empty until the file exists. On a full file system it may not be possible to make it.
    file: OnceLock<Arc<dyn File>>,
    /// Held while the file's length changes, and from freeing space until that has been used.
    /// It is reentrant so that an operation which spends may contain another.
    resizing: ReentrantMutex<()>,
    wanted_bytes: AtomicU64,
    held_bytes: AtomicU64,
    /// Zero until [`Reserve::set_headroom`] is called.
    headroom_bytes: AtomicU64,
    /// The sum of all live [`Reservation`]s.
    reserved_bytes: AtomicU64,
    /// Empty until [`Reserve::keep_spares`] is first called. Only the holder of `resizing` locks it.
    spares: Mutex<Option<Spares>>,
    is_withheld: AtomicBool,
    pub(crate) sharers: Sharers,
    /// This is here because a file system has one reserve, which all of its copies know.
    pub crowded_catch_ups: CrowdedCatchUps,
    /// This is here for the same reason.
    pub unreadable_times: UnreadableTimes,
    /// Without one, a standby gives up a recovery point that has stayed unreadable.
    pub point_keeper: OnceLock<Box<dyn PointKeeper>>,
    /// The space that is given up before any of the reserve or the headroom.
    pub overwritten: OverwrittenOnDrive,
}

/// Part of a [`Reserve`] that is promised to a write which is acknowledged before it reaches the
/// image. Dropping the reservation releases that part.
#[derive(Debug)]
pub struct Reservation {
    reserve: Arc<Reserve>,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.reserve
            .reserved_bytes
            .fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Reserve {
    /// Opens the reserve in `directory` at the size that it was left with. This needs no free space.
    pub fn open(directory: Arc<dyn Directory>) -> io::Result<Self> {
        let mut reserve = Self::default();
        if let Some(file) = directory.open(Path::new(RESERVE_FILE))? {
            // After a crash, or a restore from a sparse backup, the file may end in a hole.
            let held_bytes = whole_blocks(file.length()?.min(file.allocated_bytes()?));
            if !crate::is_stopped(&*file) {
                file.set_length(held_bytes)?;
            }
            reserve.held_bytes = held_bytes.into();
            reserve.wanted_bytes = held_bytes.into();
            reserve.file = file.into();
        }
        reserve.directory = Some(directory);
        Ok(reserve)
    }

    /// How much is set aside now. This never waits.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Ordering::Relaxed)
    }

    /// How much is set aside when the reserve is whole. This never waits.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes.load(Ordering::Relaxed)
    }

    /// The free space that every writer but a guest must leave beside the reserve. This never waits.
    pub fn headroom_bytes(&self) -> u64 {
        match self.headroom_bytes.load(Ordering::Relaxed) {
            0 => DEFAULT_HEADROOM_BYTES,
            bytes => bytes,
        }
    }

    /// Sets [`Reserve::headroom_bytes`].
    pub fn set_headroom(&self, bytes: u64) {
        self.headroom_bytes.store(bytes, Ordering::Relaxed);
    }

    /// The free space on the reserve's file system, if that can be found out. It blocks.
    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.directory.as_ref()?.free_bytes().ok()
    }

    /// Whether the reserve has its full size. This never waits.
    pub fn is_whole(&self) -> bool {
        self.held_bytes() >= self.wanted_bytes()
    }

    /// Whether less than half is left. Requests that free nothing may not use the rest.
    pub fn is_half_spent(&self) -> bool {
        self.held_bytes() < self.wanted_bytes() / 2
    }

    /// Gives the reserve a new size. If there is too little room, it takes what there is and fails.
    pub fn resize(&self, wanted_bytes: u64) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        self.wanted_bytes
            .store(whole_blocks(wanted_bytes), Ordering::Relaxed);
        if self.held_bytes() > self.wanted_bytes() {
            self.shrink_to(self.wanted_bytes())?;
        }
        self.refill()
    }

    /// Keeps `count` spare files under `root`, which must be the absolute path of the reserve's directory.
    /// `is_withheld` is `None` if that cannot be told now. If there is too little room, it makes what
    /// it can and fails.
    pub fn keep_spares(
        &self,
        root: &Path,
        count: usize,
        is_withheld: Option<bool>,
    ) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        let mut spares = self.spares.lock();
        let spares = spares.get_or_insert_with(|| {
            let spares = Spares::open(root);
            (self.is_withheld).store(spares.have_blocks(), Ordering::Relaxed);
            spares
        });
        if let Some(is_withheld) = is_withheld {
            self.is_withheld.store(is_withheld, Ordering::Relaxed);
        }
        spares.refill(count, self.is_withheld())
    }

    /// Whether [`Reserve::try_reserve`] can succeed at all on this file system. This never waits.
    pub fn makes_promises(&self) -> bool {
        self.wanted_bytes() > 0 && !self.is_withheld()
    }

    /// Whether the blocks that the reserve frees may be of no use to this process. This never waits.
    pub fn is_withheld(&self) -> bool {
        self.is_withheld.load(Ordering::Relaxed)
    }

    /// Makes an empty file that is sure of its first `bytes`, as far as the reserve can see to that.
    pub fn create(
        &self,
        directory: &dyn Directory,
        name: &Path,
        bytes: u64,
    ) -> io::Result<Arc<dyn File>> {
        let file = self.spend(0, || directory.create(name))?;
        let first_bytes = 0..bytes.min(SPARE_BYTES);
        if !self.is_withheld()
            || !file
                .allocate(first_bytes)
                .as_ref()
                .is_err_and(is_out_of_space)
        {
            return Ok(file);
        }
        let _resizing = self.resizing.lock();
        let Some(spare) = self.spares.lock().as_mut().and_then(Spares::take_allocated) else {
            return Ok(file);
        };
        directory.rename(&spare, name)?;
        (directory.open(name)?).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// If the reserve is withheld, gives a log that has reached `end` the blocks that follow.
    pub(crate) fn allocate_ahead(&self, file: &dyn File, end: u64) {
        if self.is_withheld()
            && let Err(error) = file.allocate(end..end + SPARE_BYTES)
        {
            tracing::debug!(%error, "a log must do with the blocks that it has");
        }
    }

    /// Runs `operation`, which writes about `bytes`. If it finds no room, part of the reserve is
    /// freed and it is run again, so it must be safe to repeat.
    pub fn spend<T>(
        &self,
        bytes: u64,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut result = operation();
        if !result.as_ref().is_err_and(is_out_of_space) {
            return result;
        }
        let _resizing = self.resizing.lock();
        while result.as_ref().is_err_and(is_out_of_space) && self.free_inode() {
            result = operation();
        }
        for attempt in 0..ATTEMPTS_MAX {
            if self.held_bytes() == 0 || !result.as_ref().is_err_and(is_out_of_space) {
                break;
            }
            let left_bytes = self
                .held_bytes()
                .saturating_sub(bytes + (METADATA_BYTES << attempt));
            self.shrink_to(whole_blocks(left_bytes))?;
            result = operation();
        }
        // What was not used is taken back at once, before whatever filled the file system gets it.
        if let Err(error) = self.refill() {
            tracing::debug!(%error, held_bytes = self.held_bytes(), "the reserve is in use");
        }
        result
    }

    fn free_inode(&self) -> bool {
        self.spares.lock().as_mut().is_some_and(Spares::free_inode)
    }

    /// Like [`Reserve::spend`], but it frees nothing while another thread is using the reserve.
    pub fn spend_without_waiting<T>(
        &self,
        bytes: u64,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match operation() {
            Err(error) if is_out_of_space(&error) => match self.resizing.try_lock() {
                Some(_resizing) => self.spend(bytes, operation),
                None => Err(error),
            },
            result => result,
        }
    }

    /// Reserves `bytes` for a write that is about to be acknowledged, if the reserve is whole.
    /// Reservations may add up to half of the reserve, which leaves the other half for the logs.
    pub fn try_reserve(self: &Arc<Self>, bytes: u64) -> Option<Reservation> {
        let reserved_bytes = self.reserved_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        let reservation = Reservation {
            reserve: Arc::clone(self),
            bytes,
        };
        let can_promise = self.is_whole() && !self.is_withheld();
        (can_promise && reserved_bytes <= self.held_bytes() / 2).then_some(reservation)
    }

    /// Makes the reserve whole. If there is too little room, it takes what there is and fails.
    pub fn refill(&self) -> io::Result<()> {
        let Some(directory) = self.directory.as_ref().filter(|_| !self.is_whole()) else {
            return Ok(());
        };
        let _resizing = self.resizing.lock();
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let file = directory.create(Path::new(RESERVE_FILE))?;
                self.file.get_or_init(|| file)
            }
        };
        // The free space is only a first guess: root may use more, and XFS gives out less.
        let mut step_bytes = match whole_blocks(directory.free_bytes()?) {
            0 => u64::MAX,
            free_bytes => free_bytes,
        };
        while !self.is_whole() {
            step_bytes = step_bytes.min(self.wanted_bytes() - self.held_bytes());
            match self.grow(&**file, step_bytes) {
                Ok(()) => {}
                Err(error) if is_out_of_space(&error) && step_bytes > BLOCK_BYTES => {
                    step_bytes = whole_blocks(step_bytes / 2);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn grow(&self, file: &dyn File, added_bytes: u64) -> io::Result<()> {
        let added = self.held_bytes()..self.held_bytes() + added_bytes;
        file.set_length(added.end)?;
        let allocate = |piece: ByteRange| match file.allocate(piece.clone()) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                file.write_at(&[&vec![0; in_memory(piece.end - piece.start)]], piece.start)
            }
            result => result,
        };
        let allocated = pieces(added.clone(), PIECE_BYTES).try_for_each(allocate);
        if let Err(error) = allocated {
            file.set_length(added.start)?;
            return Err(error);
        }
        self.held_bytes.store(added.end, Ordering::Relaxed);
        Ok(())
    }

    fn shrink_to(&self, held_bytes: u64) -> io::Result<()> {
        if let Some(file) = self.file.get() {
            file.set_length(held_bytes)?;
            self.held_bytes.store(held_bytes, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn whole_blocks(bytes: u64) -> u64 {
    bytes - bytes % BLOCK_BYTES
}

/// A directory whose files may draw on a reserve, which must be on the same file system.
#[derive(Debug)]
pub struct WithReserve<D> {
    /// The directory that does the work.
    pub directory: D,
    /// What [`Directory::reserve`] returns.
    pub reserve: Arc<Reserve>,
}

impl<D: Directory> Directory for WithReserve<D> {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        self.directory.open(name)
    }

    fn hold(&self, name: &Path, file: &dyn File) -> io::Result<()> {
        self.directory.hold(name, file)
    }

    fn release(&self) {
        self.directory.release();
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        self.directory.create(name)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.directory.rename(from, to)
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        self.directory.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.directory.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.directory.free_bytes()
    }

    fn memory(&self) -> &dyn super::Memory {
        self.directory.memory()
    }

    fn reserve(&self) -> Arc<Reserve> {
        Arc::clone(&self.reserve)
    }

    fn shares_space_with(&self, name: &Path) -> io::Result<bool> {
        self.directory.shares_space_with(name)
    }

    fn allocation(&self, name: &Path, file: &dyn File) -> Allocation {
        self.directory.allocation(name, file)
    }

    fn cache_identity(&self, name: &Path) -> Option<u64> {
        self.directory.cache_identity(name)
    }

    fn metadata(&self, name: &Path) -> Option<Metadata> {
        self.directory.metadata(name)
    }

    fn salt(&self) -> io::Result<u64> {
        self.directory.salt()
    }

    fn limits(&self) -> Limits {
        self.directory
            .limits()
            .within(self.reserve.headroom_bytes())
    }
}
