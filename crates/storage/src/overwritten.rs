//! The files in which a replica keeps the blocks that a comparison by hash is about to overwrite.
//!
//! Such a block differs because a guest has written it, or because one of the two copies is damaged, and nothing
//! can tell which. So the files are treated like a stale copy. They raise no alert, they expire, and their space
//! counts as free, because they give way to anything that needs it.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_bitmap::RangeSet;

use super::{Directory, File, FileTime, is_media_error, is_out_of_space};

/// The blocks, each at its offset in the disk, and the list of their ranges.
pub const OVERWRITTEN_FILES: [&str; 2] = ["replaced-stale.raw", "replaced-stale.txt"];

/// The files leave this many times the headroom free, so that they go before any whole stale copy is asked to.
const HEADROOMS_LEFT: u64 = 2;
/// Whoever adds blocks reads the replica, and so may be waiting for the very thread that wants the space.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// The [`OVERWRITTEN_FILES`] of one copy.
#[derive(Debug)]
pub struct Overwritten {
    directory: Arc<dyn Directory>,
    /// Shared while the files are written, and held alone while they are deleted.
    changing: RwLock<()>,
    /// Held while blocks are made durable and are listed. It is taken after `changing`.
    listing: Mutex<()>,
    /// The bytes that have been added, until they are durable and listed. This lock is never held over I/O.
    unlisted: Mutex<RangeSet>,
    /// The file of blocks, which stays open from an addition until that is listed.
    data: Mutex<Option<Arc<dyn File>>>,
    /// The space that the files take, or a little more. It is zero only if there are none.
    bytes: AtomicU64,
}

/// The [`OVERWRITTEN_FILES`] of all open copies on one file system.
#[derive(Debug, Default)]
pub struct OverwrittenOnDrive(Mutex<Vec<Weak<Overwritten>>>);

impl Overwritten {
    /// Starts the account of the copy in `directory`.
    pub fn open(directory: &Arc<dyn Directory>) -> Arc<Self> {
        let this = Arc::new(Self {
            directory: Arc::clone(directory),
            changing: RwLock::default(),
            listing: Mutex::default(),
            data: Mutex::default(),
            unlisted: Mutex::default(),
            bytes: 0.into(),
        });
        this.measure();
        let reserve = directory.reserve();
        let mut all = reserve.overwritten.0.lock();
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&this));
        this
    }

    /// Runs `write`, which adds at most `bytes` to the file of blocks and returns which, unless the drive has no room to spare.
    /// Several threads may do that at once.
    pub fn add(
        &self,
        bytes: u64,
        write: impl FnOnce(&dyn File) -> io::Result<RangeSet>,
    ) -> io::Result<()> {
        let _changing = self.changing.read();
        if self.is_short_of(bytes) {
            return Ok(());
        }
        match self.open_data().and_then(|file| write(&*file)) {
            Ok(added) => {
                self.unlisted.lock().extend(added.iter());
                self.bytes.fetch_add(bytes, Relaxed);
                Ok(())
            }
            Err(error) => self.account(Err(error)),
        }
    }

    fn open_data(&self) -> io::Result<Arc<dyn File>> {
        let (mut data, name) = (self.data.lock(), Path::new(OVERWRITTEN_FILES[0]));
        let file = match data.take() {
            Some(file) => file,
            None => (self.directory.open(name)?).map_or_else(|| self.directory.create(name), Ok)?,
        };
        Ok(Arc::clone(data.insert(file)))
    }

    /// Has `list` make the added bytes durable, if there are any and that `is_due` for them.
    pub fn list_if(
        &self,
        is_due: impl Fn(&RangeSet) -> bool,
        list: impl FnOnce(&RangeSet) -> io::Result<()>,
    ) -> io::Result<()> {
        let due = || Some(self.unlisted.lock()).filter(|it| !it.is_empty() && is_due(it));
        if due().is_none() {
            return Ok(());
        }
        let (_changing, _listing) = (self.changing.read(), self.listing.lock());
        let Some(added) = due().map(|it| it.clone()) else {
            return Ok(());
        };
        self.account(list(&added))?;
        let unlisted = &mut *self.unlisted.lock();
        added.iter().for_each(|bytes| unlisted.remove(bytes));
        Ok(())
    }

    fn account(&self, written: io::Result<()>) -> io::Result<()> {
        self.data.lock().take();
        self.measure();
        match written {
            // A bad sector in these files would otherwise fail every later stream.
            Err(error) if is_out_of_space(&error) || is_media_error(&error) => {
                tracing::warn!(%error, "cannot keep the blocks that a comparison overwrites");
                Ok(())
            }
            written => written,
        }
    }

    fn is_short_of(&self, bytes: u64) -> bool {
        let needed_bytes = bytes + HEADROOMS_LEFT * self.directory.reserve().headroom_bytes();
        (self.directory.free_bytes()).is_ok_and(|free_bytes| free_bytes < needed_bytes)
    }

    fn measure(&self) {
        let files = (OVERWRITTEN_FILES.iter())
            .filter_map(|name| self.directory.open(Path::new(name)).ok().flatten());
        let bytes = files.map(|file| file.allocated_bytes().unwrap_or(0).max(1));
        self.bytes.store(bytes.sum(), Relaxed);
    }

    fn delete_if(&self, is_due: impl Fn() -> bool, why: &str) {
        if !is_due() {
            return;
        }
        let Some(_changing) = self.changing.try_write_for(LOCK_TIMEOUT) else {
            return;
        };
        (*self.unlisted.lock(), *self.data.lock()) = (RangeSet::new(), None);
        // The list goes first, because it would describe missing blocks as zeroes.
        let remove = |name: &&str| match self.directory.remove(Path::new(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        };
        // XFS frees the blocks of a deleted file only later, and those of a truncated one at once.
        let data = self
            .directory
            .open(Path::new(OVERWRITTEN_FILES[0]))
            .ok()
            .flatten();
        let removed = OVERWRITTEN_FILES.iter().rev().try_for_each(remove);
        match removed.and_then(|()| data.map_or(Ok(()), |it| it.set_length(0))) {
            Ok(()) => tracing::info!(why, "deleted the blocks that a comparison had overwritten"),
            Err(error) => tracing::debug!(%error, "cannot delete overwritten blocks"),
        }
        self.measure();
    }
}

impl OverwrittenOnDrive {
    /// The space that the files take. This never waits for the drive.
    pub fn bytes(&self) -> u64 {
        self.all().iter().map(|it| it.bytes.load(Relaxed)).sum()
    }

    /// Deletes the files to which nothing has been added since `time`. It blocks.
    pub fn expire(&self, time: FileTime) {
        for files in self.all() {
            let metadata = |name| files.directory.metadata(Path::new(name));
            let is_old = || {
                (OVERWRITTEN_FILES.into_iter().filter_map(metadata)).all(|it| it.modified < time)
            };
            files.delete_if(is_old, "they have expired");
        }
    }

    /// Deletes files for as long as a write of `bytes` would leave the drive short of space. It blocks.
    pub fn give_way_to(&self, bytes: u64) {
        for files in self.all() {
            files.delete_if(|| files.is_short_of(bytes), "their space is needed");
        }
    }

    fn all(&self) -> Vec<Arc<Overwritten>> {
        let all = self.0.lock();
        let open = all.iter().filter_map(Weak::upgrade);
        open.filter(|it| it.bytes.load(Relaxed) > 0).collect()
    }
}
