//! Remembers which blocks of its image a copy could not read, so that the alert outlasts a restart.
//!
//! Such a block has a bad sector, or is *lost*: it holds the [mark](crate::lost_marks) of a bad sector in an earlier copy.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::DiskId;
use tokio::sync::watch;

use super::Image;
use crate::lost_marks::LostMarks;
use crate::state::IDENTITY_FILE;
use crate::storage::{Directory, LazySlot, Operation, Slot, block_on, is_corrupt};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, Runs};

/// This many runs fit in the file. A later verification finds the others again.
const RUNS_MAX: usize = 256;
/// An image with more unreadable blocks than this, or than the file can list, has a drive that fails as a whole and may
/// come back. None of them is given up. The value is a judgement.
pub(crate) const GIVEN_UP_BLOCKS_MAX: u64 = 4096;
/// The pause between two tries at the blocks doubles within these bounds, because a drive may spend many
/// seconds on a bad sector. They are judgements.
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(600);

/// The blocks that any reader has found unreadable, and that have not been read since.
#[derive(Debug)]
pub struct UnreadableBlocks {
    directory: Arc<dyn Directory>,
    /// Held while the file is written.
    slot: Mutex<LazySlot<Runs>>,
    runs: watch::Sender<Runs>,
    /// Those of the blocks that have been seen to hold marks.
    lost: Mutex<BlockSet>,
    marks: LostMarks,
    /// When the list last gained a block, or was opened.
    grown_at: Mutex<Instant>,
    has_had_any: AtomicBool,
    is_last_copy: AtomicBool,
    /// When the last try began, and the pause that follows it.
    last_retry: Mutex<Option<(Instant, Duration)>>,
    /// Held while failed reads are checked.
    checking: Mutex<()>,
}

impl UnreadableBlocks {
    /// The list's file in a copy's directory. It must go wherever the image goes.
    pub const FILE: &str = "unreadable";

    pub(crate) fn open(directory: &Arc<dyn Directory>, disk: DiskId) -> io::Result<Self> {
        let (slot, runs) = match Slot::open(&**directory, Path::new(Self::FILE)) {
            Err(error) if is_corrupt(&error) => (None, Some(Runs::new())),
            stored => stored?.unzip(),
        };
        Ok(Self {
            directory: Arc::clone(directory),
            slot: Mutex::new(slot.into()),
            has_had_any: runs.is_some().into(),
            runs: watch::Sender::new(runs.unwrap_or_default()),
            lost: Mutex::default(),
            marks: LostMarks(disk),
            grown_at: Mutex::new(Instant::now()),
            is_last_copy: false.into(),
            last_retry: Mutex::default(),
            checking: Mutex::default(),
        })
    }

    /// Returns the blocks, in order. This never waits for I/O.
    pub fn get(&self) -> Runs {
        self.runs.borrow().clone()
    }

    /// Returns a receiver of each change of the blocks.
    pub fn subscribe(&self) -> watch::Receiver<Runs> {
        self.runs.subscribe()
    }

    /// Returns those of the blocks for which this copy's own drive may be to blame. This never waits for I/O.
    pub fn bad_sectors(&self) -> Runs {
        let mut blocks = BlockSet::from_iter(self.get());
        self.lost.lock().iter().for_each(|run| blocks.remove(run));
        blocks.iter().collect()
    }

    /// Returns the marks of this copy's disk.
    pub fn marks(&self) -> LostMarks {
        self.marks
    }

    /// Says whether further copies of this one may get marks for its bad sectors. Otherwise copying fails at those.
    pub fn allow_giving_up(&self, is_allowed: bool) {
        self.is_last_copy.store(is_allowed, SeqCst);
    }

    pub(crate) fn may_give_up(&self) -> bool {
        let runs = self.runs.borrow();
        self.is_last_copy.load(SeqCst)
            && runs.len() < RUNS_MAX
            && runs.iter().map(|run| run.len()).sum::<u64>() <= GIVEN_UP_BLOCKS_MAX
    }

    /// Whether each of the blocks has been listed for long enough to count as a bad sector.
    pub(crate) fn has_lasted(&self) -> bool {
        self.has_lasted_since(*self.grown_at.lock())
    }

    /// Whether a read that has kept failing since `began` counts as a bad sector.
    pub(crate) fn has_lasted_since(&self, began: Instant) -> bool {
        began.elapsed() >= self.directory.limits().unreadable_time
    }

    /// Whether the list has ever had a block.
    pub(crate) fn has_had_any(&self) -> bool {
        self.has_had_any.load(SeqCst)
    }

    /// Fails unless the drive can read another of the copy's files. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn expect_drive_answers(&self) -> io::Result<()> {
        let file = self.directory.open(Path::new(IDENTITY_FILE))?;
        let file = file.ok_or(io::ErrorKind::NotFound)?;
        block_on(file.submit(Operation::Read(0..BLOCK_BYTES))).map(drop)
    }

    /// Adds `blocks`, which hold marks in `image`. It blocks.
    pub fn note_lost(&self, image: &Image, blocks: &BlockSet) {
        if blocks.is_empty() {
            return;
        }
        blocks.iter().for_each(|run| self.lost.lock().insert(run));
        self.note(BlockRange::default(), blocks);
        image.failed_reads().watch(self.get());
    }

    /// Records that just the blocks `unreadable` among `tried` could not be read. It blocks.
    pub fn note(&self, tried: BlockRange, unreadable: &BlockSet) {
        self.change(|blocks| {
            blocks.remove(tried);
            unreadable.iter().for_each(|run| blocks.insert(run));
        });
    }

    fn change(&self, change: impl FnOnce(&mut BlockSet)) {
        let mut slot = self.slot.lock();
        let before = self.get();
        let mut blocks = BlockSet::from_iter(before.clone());
        change(&mut blocks);
        let runs: Runs = blocks.iter().take(RUNS_MAX).collect();
        if runs == before {
            return;
        }
        before.iter().for_each(|run| blocks.remove(*run));
        if !blocks.is_empty() {
            *self.grown_at.lock() = Instant::now();
            *self.last_retry.lock() = None;
            self.has_had_any.store(true, SeqCst);
        }
        self.runs.send_replace(runs.clone());
        if let Err(error) = slot.store(&*self.directory, Path::new(Self::FILE), &runs) {
            tracing::warn!(%error, "a restart would forget which blocks cannot be read");
        }
    }

    /// Whether the caller should now run [`UnreadableBlocks::retry`]. This never waits for I/O.
    pub fn take_retry(&self, now: Instant) -> bool {
        let last = &mut *self.last_retry.lock();
        if self.runs.borrow().is_empty() {
            *last = None;
            return false;
        }
        let is_due = last.is_none_or(|(began, pause)| now >= began + pause);
        if is_due {
            let pause = last.map_or(RETRY_PAUSE_MIN, |(_, pause)| 2 * pause);
            *last = Some((now, pause.min(RETRY_PAUSE_MAX)));
        }
        is_due
    }

    /// Whether the caller should now run [`UnreadableBlocks::recheck`]. This never waits for I/O.
    pub fn take_recheck(&self, image: &Image) -> bool {
        image.failed_reads().take_news()
    }

    /// Adds the bad blocks among the reads of `image` that have failed so far, and forgets those that writes
    /// have mended. It blocks if there are any of either.
    pub fn recheck(&self, image: &Image) {
        let _turn = self.checking.lock();
        for failed in image.failed_reads().take_unchecked() {
            let mut bad = BlockSet::default();
            // A drive may spend many seconds on a bad sector, and a stream tries the same one again and again.
            if self.get().iter().all(|run| run.overlap(failed).is_none()) {
                if image.read_what_is_readable(failed, &mut bad).is_err() {
                    bad.insert(failed);
                }
                self.note(failed, &bad);
                image.failed_reads().watch(self.get());
            }
        }
        if image.failed_reads().take_rewritten() {
            self.retry(image);
        }
    }

    /// Forgets the blocks that can be read by now, up to the first bad sector. It blocks.
    pub fn retry(&self, image: &Image) {
        let runs = self.get();
        image.failed_reads().watch(runs.clone());
        let whole_disk = BlockRange::covering(0..image.size_bytes());
        let runs = runs.iter().filter_map(|run| run.overlap(whole_disk));
        let mut sound = BlockSet::default();
        for block in runs.flat_map(|run| run.pieces(1)) {
            let bytes = block.to_bytes(image.size_bytes());
            let Ok(data) = image.read_shared(bytes.clone()) else {
                self.lost.lock().remove(block);
                break;
            };
            match image.lost_in(bytes.start, &data).next() {
                Some(_) => self.lost.lock().insert(block),
                None => sound.insert(block),
            }
        }
        self.change(|blocks| sound.iter().for_each(|run| blocks.remove(run)));
        sound.iter().for_each(|run| self.lost.lock().remove(run));
    }

    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
