//! A checksum for each block of an image, which every read is checked against.
//!
//! [`Checksums`] stands between an [`Image`] and its file, so no reader or writer can pass it by. A block that fails
//! its check reads as a bad sector does.
//!
//! An image is overwritten in place, so a crash can part a block from its checksum. Three rules keep that from
//! looking like damage:
//!
//! 1. A block is written only while the log durably calls it *open*.
//! 2. *Settling* syncs the image, then logs the new checksums, and only then closes their blocks.
//! 3. A block that a crash has left open, or that a failed write may have changed, is *unproven*. It is not checked until it has
//!    been written again, or read in the background. The blocks of an image that had no checksums start out so too.
//!
//! A batch opens just its own blocks, and one from a log needs no sync for that (see [`listing`]). A single write opens a whole region, which stays open while it is in use. So
//! damage goes unnoticed if nothing has read it before a power cut that finds its block open. After a kill, [`written`]
//! tells what the open blocks should hold. Damage that has been found is logged before it is reported, if
//! the drive takes that. `journal/checksums.md` has the other designs.
//!
//! Nothing is computed or stored before [`Checksums::start`], unless the image has had checksums already.
//!
//! Locks are taken in this order: `upkeep`, a range, `settling`, `log`, `state`.

mod after_kill;
mod cache;
mod damage;
mod file;
mod listing;
mod log;
mod new_image;
mod pending;
mod repair;
mod room;
mod state;
mod stored;
mod sums;
mod table;
mod twin;
mod upkeep;
mod written;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidewater_bitmap::RangeSet;
use tidewater_ownership::DiskName;

pub use self::cache::set_checksum_cache_bytes;
pub(crate) use self::listing::{Listing, ListingLog};
use self::log::{Log, Logged, Settlement, SumsEntry, read_damage, runs_of, store_damage};
pub(crate) use self::state::Intent;
use self::state::State;
pub use self::stored::StoredSums;
use self::sums::SumsChange;
pub use self::table::sums_of;
use self::upkeep::{Upkeep, entries_of};
use self::written::Written;
use crate::error::VolumeError;
use crate::image::Image;
use crate::provenance::seal;
use crate::state::Identity;
use crate::storage::{
    Directory, File, FileTime, HOLE_MAP_FILE, RangeLock, block_on, is_corrupt, is_out_of_space,
    unblock,
};
use crate::units::{BlockRange, BlockSet, ByteRange, Runs, block_count};
use crate::write_op::WriteOp;

pub(crate) const LOG_FILE: &str = "sums.log";
const DRAFT_FILE: &str = "sums.new";
const RETIRED_FILE: &str = "sums.old";
const TWIN_FILE: &str = "sums.twin";
const TWIN_DRAFT_FILE: &str = "sums.twin.new";
const TABLE_FILE: &str = "sums";
/// The files that hold an image's checksums and the map of its holes. They are true only of that very image.
pub const CHECKSUM_FILES: [&str; 7] = [
    RETIRED_FILE,
    LOG_FILE,
    DRAFT_FILE,
    TWIN_FILE,
    TWIN_DRAFT_FILE,
    TABLE_FILE,
    HOLE_MAP_FILE,
];

/// A large disk has this many regions, so a guest that writes all over it waits for no more syncs than that.
const REGIONS_MAX: u64 = 256;

/// The checksums of one image.
///
/// Somebody must call [`Checksums::keep_up`] every few seconds, and [`Checksums::prove_some`] while any block is unproven.
#[derive(Debug)]
pub struct Checksums {
    directory: Arc<dyn Directory>,
    /// The name of the disk, for messages.
    disk: String,
    /// Whether the image is [being filled](new_image), and so belongs to no copy yet.
    is_new: bool,
    is_started: AtomicBool,
    has_ever_failed: AtomicBool,
    /// The image's own file, and its length.
    file: Arc<dyn File>,
    length: AtomicU64,
    /// Every sync goes through the image, which remembers a failure.
    image: OnceLock<Weak<Image>>,
    /// Made by the first merge.
    table: OnceLock<Arc<dyn File>>,
    table_salt: u64,
    /// Holds a block and its checksum together. Its ranges are numbers of blocks.
    ranges: Arc<RangeLock>,
    upkeep: Upkeep,
    settling: Mutex<()>,
    log: Mutex<Log>,
    /// The lock is never held over I/O.
    state: Arc<Mutex<State>>,
}

/// What a copy's other files tell its checksums about the blocks that a crash has left open.
pub(crate) trait LastRun {
    /// Returns the time of the image's last write, if it is known to have kept its unsynced writes.
    fn cached(&self) -> Option<FileTime>;

    /// Returns the blocks of the records in `listing`, unless any of those may be lost. It blocks.
    fn blocks_of(&self, directory: &dyn Directory, listing: Listing) -> io::Result<Option<Runs>>;
}

impl Checksums {
    /// Opens the checksums of the image in `file`. If it has none, or their log is damaged, all its data is unproven.
    /// A drive that fails as a whole is waited for, because the log may be all that knows of some damage.
    pub(crate) fn open(
        directory: &Arc<dyn Directory>,
        disk: &DiskName,
        file: Arc<dyn File>,
        crash: &dyn LastRun,
    ) -> io::Result<Self> {
        let length = file.length()?;
        // A page whose write-back once failed looks clean, and a checksum of it would not fit what the drive has.
        file.evict(0..length);
        let recovered = match Log::recover(&**directory) {
            Err(error) if is_corrupt(&error) || is_out_of_space(&error) => {
                tracing::warn!(%error, "the checksums cannot be used, and will be computed anew");
                None
            }
            recovered => recovered?,
        };
        let (
            log,
            Logged {
                sums,
                mut last,
                listing,
            },
        ) = match recovered {
            Some(recovered) => recovered,
            None => {
                Self::discard(&**directory)?;
                let data = file.seek_data(0)?;
                let first = Settlement {
                    table_salt: directory.salt()?,
                    open: Vec::from_iter(data.map(|start| BlockRange::covering(start..length))),
                    ..Settlement::default()
                };
                let first =
                    first.with(&read_damage(&**directory, RETIRED_FILE)?.unwrap_or_default());
                (
                    Log::Absent,
                    Logged {
                        last: first,
                        ..Logged::default()
                    },
                )
            }
        };
        let (mut state, mut changes, damaged) = (State::default(), Vec::new(), last.damage());
        if let Some(end) = log.end() {
            if let Some(listed) = Written::recover(&**directory, end)? {
                let written = listed.blocks();
                // The list does not last, so a settling must close what the log calls open, even if nothing has changed.
                (state.unlogged)
                    .extend((!last.open.is_empty()).then(|| SumsChange::Scattered(Vec::new())));
                last.open = runs_of(&written);
                if let Some(modified) = crash.cached() {
                    changes = listed.into_changes(&file, modified)?;
                    // The list of damaged blocks may be from before their writes.
                    let damaged = last.damaged.keys().map(|it| BlockRange::single(*it));
                    last.open = damaged.filter(|it| sums::covers(&written, *it)).collect();
                }
            } else if let Some(listing) = listing {
                let listed = crash.blocks_of(&**directory, listing)?;
                last.open.extend(listed.unwrap_or_else(|| {
                    tracing::warn!(
                        "a log is damaged or gone, so the checksums will be computed anew"
                    );
                    vec![BlockRange::covering(0..length)]
                }));
            }
            // No write to such a block has ended before its checksum was logged, and without that it could not be repaired.
            let mut open = RangeSet::from_iter(last.open.iter().map(|run| run.numbers()));
            damaged.unlisted.iter().for_each(|run| open.remove(run));
            last.open = runs_of(&open);
            // A crash may have come between a settling and the change of that list.
            if read_damage(&**directory, RETIRED_FILE)?.unwrap_or_default() != damaged {
                state.has_outdated_list = store_damage(&**directory, &damaged, true).is_err();
            }
        }
        let is_started = (matches!(log, Log::Open { .. }) || !damaged.is_empty()).into();
        let table = directory.open(Path::new(TABLE_FILE))?;
        table.as_ref().map_or(Ok(()), |table| table.claim())?;
        (state.sums, state.generation) = (sums, last.generation);
        (state.damaged, state.confirmed) = (damaged.clone(), damaged);
        changes.extend(last.open.into_iter().map(SumsChange::Unproven));
        let written = Written::create(&**directory, log.end().unwrap_or_default(), &changes);
        changes.into_iter().for_each(|change| state.change(change));
        (state.written, state.listings.stored) = (written, listing);
        let (disk, salt) = (disk.to_string(), last.table_salt);
        Ok(Self {
            is_started,
            table: table.map_or_else(OnceLock::new, OnceLock::from),
            ..Self::with(directory, disk, file, length, salt, log, state)
        })
    }

    fn with(
        directory: &Arc<dyn Directory>,
        disk: String,
        file: Arc<dyn File>,
        length: u64,
        table_salt: u64,
        log: Log,
        state: State,
    ) -> Self {
        Self {
            directory: Arc::clone(directory),
            disk,
            is_new: false,
            is_started: false.into(),
            has_ever_failed: false.into(),
            file,
            length: length.into(),
            image: OnceLock::new(),
            table: OnceLock::new(),
            table_salt,
            ranges: Arc::default(),
            upkeep: Upkeep::default(),
            settling: Mutex::default(),
            log: Mutex::new(log),
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Whether the `wrong` bytes of the closed image in `file` are its drive's damage, and no sign of an older image.
    ///
    /// Their contents cannot tell. But no program has written to the image if its last write is earlier than
    /// the log's. Should the clock mislead, every block has a checksum, so no older one is served. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn explain(
        directory: &Arc<dyn Directory>,
        identity: &Identity,
        file: &Arc<dyn File>,
        crash: &dyn LastRun,
        wrong: &[ByteRange],
    ) -> io::Result<bool> {
        let log = directory.metadata(Path::new(LOG_FILE));
        let times = directory.metadata(&identity.image).zip(log);
        if times.is_none_or(|(image, log)| image.modified >= log.modified) {
            return Ok(false);
        }
        let sums = Self::open(directory, &identity.name, Arc::clone(file), crash)?;
        let fails_check = |bytes: &ByteRange| {
            let read = block_on(sums.read_with_sums(BlockRange::covering(bytes.clone())));
            read.is_ok_and(|(_, found, right)| found != right)
        };
        Ok(wrong.iter().all(fails_check) && !sums.has_unproven_blocks())
    }

    /// Durably lists the `wrong` bytes of the closed image in `file` as damaged, also where they have no checksums. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn list_as_damaged(
        directory: &Arc<dyn Directory>,
        identity: &Identity,
        file: &Arc<dyn File>,
        crash: &dyn LastRun,
        wrong: &[ByteRange],
    ) -> io::Result<()> {
        let sums = Self::open(directory, &identity.name, Arc::clone(file), crash)?;
        if !sums.is_started() {
            return Ok(());
        }
        for block in wrong
            .iter()
            .flat_map(|it| BlockRange::covering(it.clone()).pieces(1))
        {
            let (_, found, right) = block_on(sums.read_with_sums(block))?;
            // Nobody knows what an unproven block should hold, except that it is not this.
            let right = if found == right {
                u32::from(found[0] == 0)
            } else {
                right[0]
            };
            sums.state.lock().damaged.list(block.start, right);
        }
        let mut state = sums.state.lock();
        state.confirmed = state.damaged.clone();
        let (unproven, settlement) = (state.take_unlogged(), sums.settlement(&state));
        let damaged = state.damaged.clone();
        drop(state);
        let entries = entries_of(unproven).chain([SumsEntry::Settled(settlement)]);
        sums.append(&mut sums.log.lock(), entries.collect())?;
        store_damage(&**directory, &damaged, false)
    }

    /// Whether the log is known to be the very file that was written here.
    pub(crate) fn is_log_sealed(directory: &dyn Directory) -> io::Result<bool> {
        Ok((directory.open(Path::new(LOG_FILE))?).is_some_and(|log| seal::is_on(&*log, 0)))
    }

    /// Durably removes the checksums of a closed image, which will be computed anew. What is known to be damaged stays so.
    pub(crate) fn discard(directory: &dyn Directory) -> io::Result<()> {
        match read_damage(directory, LOG_FILE)? {
            Some(damaged) if damaged.is_empty() => remove_files(directory, &[RETIRED_FILE])?,
            Some(_) => {
                directory.rename(Path::new(LOG_FILE), Path::new(RETIRED_FILE))?;
                directory.sync()?;
            }
            None => {}
        }
        remove_files(
            directory,
            &[LOG_FILE, DRAFT_FILE, TWIN_FILE, TWIN_DRAFT_FILE, TABLE_FILE],
        )
    }

    /// Durably removes even the list of damaged blocks, for an image that is about to be overwritten or changed unchecked.
    pub(crate) fn forget(directory: &dyn Directory) -> io::Result<()> {
        remove_files(directory, &CHECKSUM_FILES)
    }

    /// Names the image that reads and writes through this.
    pub(crate) fn attach(&self, image: &Arc<Image>) -> io::Result<()> {
        self.image.get_or_init(|| Arc::downgrade(image));
        // The log may have come with the image from an earlier copy.
        if self.is_started() {
            self.shut_out_older_versions()?;
        }
        // Recovery is about to start the listed log over.
        self.end_listing()
    }

    /// Those would keep up neither the checksums nor the map of holes, which can therefore begin now.
    fn shut_out_older_versions(&self) -> io::Result<()> {
        if !self.is_new {
            self.image()?.shut_out_older_versions()?;
            self.file.start_hole_map(&self.directory);
        }
        Ok(())
    }

    /// Begins to keep checksums. Soon afterwards no older version can open the copy. This never waits for I/O.
    pub fn start(&self) {
        self.is_started.store(true, Ordering::SeqCst);
    }

    /// Whether checksums are being kept. No other public method may be called before that.
    pub fn is_started(&self) -> bool {
        self.is_started.load(Ordering::SeqCst)
    }

    /// Returns whether a change of the image, whose range is held, goes without checksums. Every block is then unproven.
    fn skips_change(&self) -> bool {
        if self.is_started() {
            return false;
        }
        // The first log is a summary of the state, so it has this change unless the start comes before the lock.
        let (mut state, all) = (self.state.lock(), self.all_blocks());
        let skips = !self.is_started();
        if skips && !sums::covers(&state.sums.unproven, all) {
            state.change(SumsChange::Unproven(all));
        }
        skips
    }

    /// Returns how much of the disk has no checksums yet. That may include holes, but not the blocks that could not be
    /// read. This never waits for I/O.
    pub fn unproven_bytes(&self) -> u64 {
        self.unproven_runs().iter().map(|run| run.len_bytes()).sum()
    }

    /// Like [`Checksums::unproven_bytes`], but the blocks that could not be read count too.
    pub(crate) fn unchecked_bytes(&self) -> u64 {
        let state = self.state.lock();
        let runs = state.sums.unproven.overlapping(self.all_blocks().numbers());
        runs.map(|run| BlockRange::new(run.start, run.end).len_bytes())
            .sum()
    }

    /// Returns the blocks that [`Checksums::unproven_bytes`] counts, in order. This never waits for I/O.
    pub fn unproven_runs(&self) -> Runs {
        let state = self.state.lock();
        let runs = state.to_prove(self.all_blocks().numbers());
        runs.map(|run| BlockRange::new(run.start, run.end))
            .collect()
    }

    /// Whether [`Checksums::unproven_bytes`] is above 0. This is quicker.
    pub fn has_unproven_blocks(&self) -> bool {
        let state = self.state.lock();
        let mut runs = state.to_prove(self.all_blocks().numbers());
        runs.next().is_some()
    }

    /// Has the unproven blocks that could not be read tried again. This never waits for I/O.
    pub fn retry_unreadable(&self) {
        self.state.lock().postponed = Default::default();
    }

    /// Returns the blocks that are known to be wrong, in order, up to a limit. This never waits for I/O.
    pub fn damaged_blocks(&self) -> Vec<u64> {
        let state = self.state.lock();
        let blocks = state.confirmed.listed.keys().copied();
        Vec::from_iter(blocks.filter(|block| state.damaged.listed.contains_key(block)))
    }

    /// Whether any read has failed its check since the image was opened.
    pub fn has_ever_failed(&self) -> bool {
        self.has_ever_failed.load(Ordering::SeqCst)
    }

    /// Whether [`Checksums::make_room`] must come before the next write. This never waits for I/O.
    pub(crate) fn is_crowded(&self) -> bool {
        self.state.lock().written.is_crowded()
    }

    /// Settles the checksums of a disk that writes so fast that their list in shared memory would overflow.
    pub(crate) async fn make_room(self: &Arc<Self>) -> io::Result<()> {
        if !self.is_crowded() {
            return Ok(());
        }
        let this = Arc::clone(self);
        unblock(move || this.settle_if(|state| state.written.is_crowded())).await
    }

    /// Opens the blocks of `writes` with one sync, for as long as the result is kept.
    pub(crate) async fn intend(self: &Arc<Self>, writes: &[WriteOp]) -> io::Result<Intent> {
        let mut intent =
            Intent::of_batch(&self.state, writes.iter().map(WriteOp::blocks).collect());
        if !intent.to_open.is_empty() {
            let (this, runs) = (Arc::clone(self), std::mem::take(&mut intent.to_open));
            unblock(move || this.open_blocks(runs)).await?;
        }
        Ok(intent)
    }

    /// Opens the regions of those `writes` that have data, with one sync. Each write would otherwise open its own.
    ///
    /// A copy that `runs_ahead` also opens the hole that follows them, until the next settling. A first pass then needs
    /// one sync however far apart its data lies, and a crash costs only the checksums of zeroes there.
    pub(crate) async fn open_regions(
        self: &Arc<Self>,
        writes: &[WriteOp],
        runs_ahead: bool,
    ) -> io::Result<()> {
        let mut regions = BlockSet::default();
        {
            let mut state = self.state.lock();
            for write in writes.iter().filter(|it| it.data().is_some()) {
                if !sums::covers(&state.open, write.blocks()) {
                    regions.insert(self.region_of(write.blocks()));
                }
            }
            state.regions[0].extend(regions.iter().map(BlockRange::numbers));
        }
        let Some(last) = regions.iter().next_back() else {
            return Ok(());
        };
        let this = Arc::clone(self);
        let open = move || {
            let rest = BlockRange::new(last.end, this.all_blocks().end.max(last.end));
            if runs_ahead && let Some(hole) = this.hole_at(rest)? {
                regions.insert(hole);
            }
            this.open_blocks(regions.iter().collect())
        };
        unblock(open).await
    }

    fn intend_write(&self, blocks: BlockRange) -> Intent {
        Intent::of_write(&self.state, blocks, self.region_of(blocks))
    }

    fn region_of(&self, blocks: BlockRange) -> BlockRange {
        let least = block_count(self.directory.limits().open_region_bytes);
        let step = least.max(self.all_blocks().end / REGIONS_MAX);
        BlockRange::new(
            blocks.start / step * step,
            blocks.end.next_multiple_of(step),
        )
    }

    /// Has the log call `runs` open. The caller must have an [`Intent`] or a region for those that it needs. It blocks.
    fn open_blocks(&self, mut runs: Runs) -> io::Result<()> {
        let mut log = self.log.lock();
        let state = self.state.lock();
        runs.retain(|run| !sums::covers(&state.open, *run));
        drop(state);
        if !runs.is_empty() {
            self.append(&mut log, vec![SumsEntry::Opened(runs.clone())])?;
            (self.state.lock().open).extend(runs.into_iter().map(BlockRange::numbers));
        }
        Ok(())
    }

    /// Like [`Log::append`], and keeps the list of written blocks with the log, wherever a kill strikes.
    fn append(&self, log: &mut Log, entries: Vec<SumsEntry>) -> io::Result<()> {
        // A write may come before the first log, and needs the map of holes all the same.
        if matches!(log, Log::Absent) && self.image.get().is_some() {
            self.shut_out_older_versions()?;
        }
        self.follow(log, entries.len() as u64);
        log.append(&*self.directory, entries)?;
        self.follow(log, 0);
        Ok(())
    }

    fn follow(&self, log: &Log, coming_entries: u64) {
        if let Some(end) = log.end() {
            self.state.lock().written.follow(end, coming_entries);
        }
    }

    fn image(&self) -> io::Result<Arc<Image>> {
        Ok((self.image.get().and_then(Weak::upgrade)).ok_or(VolumeError::Closed)?)
    }

    fn all_blocks(&self) -> BlockRange {
        BlockRange::covering(0..self.length.load(Ordering::Acquire))
    }
}

/// Durably removes those of `names` that exist.
pub(crate) fn remove_files(directory: &dyn Directory, names: &[&str]) -> io::Result<()> {
    let mut has_removed = false;
    for name in names.iter().map(Path::new) {
        if directory.open(name)?.is_some() {
            directory.remove(name)?;
            has_removed = true;
        }
    }
    match has_removed {
        true => directory.sync(),
        false => Ok(()),
    }
}
