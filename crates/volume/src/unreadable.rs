//! Remembers which blocks of its image a copy could not read, so that the alert outlasts a restart.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::image::Image;
use crate::storage::{Directory, LazySlot, Slot, is_corrupt};
use crate::units::{BlockRange, BlockSet, Runs};

/// This many runs fit in the file. A later verification finds the others again.
const RUNS_MAX: usize = 256;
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
    runs: Mutex<Runs>,
    /// When the last try began, and the pause that follows it.
    last_retry: Mutex<Option<(Instant, Duration)>>,
    /// Held while failed reads are checked.
    checking: Mutex<()>,
}

impl UnreadableBlocks {
    /// The list's file in a copy's directory. It must go wherever the image goes.
    pub const FILE: &str = "unreadable";

    pub(crate) fn open(directory: &Arc<dyn Directory>) -> io::Result<Self> {
        let (slot, runs) = match Slot::open(&**directory, Path::new(Self::FILE)) {
            Err(error) if is_corrupt(&error) => (None, None),
            stored => stored?.unzip(),
        };
        Ok(Self {
            directory: Arc::clone(directory),
            slot: Mutex::new(slot.into()),
            runs: Mutex::new(runs.unwrap_or_default()),
            last_retry: Mutex::default(),
            checking: Mutex::default(),
        })
    }

    /// Returns the blocks, in order. This never waits for I/O.
    pub fn get(&self) -> Runs {
        self.runs.lock().clone()
    }

    /// Records that just the blocks `unreadable` among `tried` could not be read. It blocks.
    pub fn note(&self, tried: BlockRange, unreadable: &BlockSet) {
        let mut slot = self.slot.lock();
        let (before, mut blocks) = (self.get(), BlockSet::default());
        before.iter().for_each(|run| blocks.insert(*run));
        blocks.remove(tried);
        unreadable.iter().for_each(|run| blocks.insert(run));
        let runs: Runs = blocks.iter().take(RUNS_MAX).collect();
        if runs == before {
            return;
        }
        self.runs.lock().clone_from(&runs);
        if let Err(error) = slot.store(&*self.directory, Path::new(Self::FILE), &runs) {
            tracing::warn!(%error, "a restart would forget which blocks cannot be read");
        }
    }

    /// Whether the caller should now run [`UnreadableBlocks::retry`]. This never waits for I/O.
    pub fn take_retry(&self, now: Instant) -> bool {
        let last = &mut *self.last_retry.lock();
        if self.runs.lock().is_empty() {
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

    /// Forgets the blocks that can be read by now, up to the first that cannot. It blocks.
    pub fn retry(&self, image: &Image) {
        let runs = self.get();
        image.failed_reads().watch(runs.clone());
        let whole_disk = BlockRange::covering(0..image.size_bytes());
        let runs = runs.iter().filter_map(|run| run.overlap(whole_disk));
        let is_bad = |block: &u64| {
            let bytes = BlockRange::single(*block).to_bytes(image.size_bytes());
            image.read_shared(bytes).is_err()
        };
        let first_bad = runs.flat_map(BlockRange::numbers).find(is_bad);
        let sound = BlockRange::new(0, first_bad.unwrap_or(whole_disk.end));
        self.note(sound, &BlockSet::default());
    }

    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
