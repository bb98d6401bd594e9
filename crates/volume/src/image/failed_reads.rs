//! Notes every read of an image that its drive has failed, whoever has made it.
//!
//! The reader itself cannot wait for more I/O. [`crate::image::UnreadableBlocks::recheck`] later finds out
//! which of the blocks are bad, and stores that.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::units::{BlockRange, ByteRange, Runs};

/// No more failed reads than this wait to be checked. The value only bounds memory and work.
const UNCHECKED_MAX: usize = 64;

/// What has happened to an image that may change which of its blocks can be read. No lock is held over I/O.
#[derive(Debug, Default)]
pub(crate) struct FailedReads {
    unchecked: Mutex<Vec<BlockRange>>,
    /// The blocks that are known to be bad, and that a write may mend.
    watched: Mutex<Runs>,
    /// Whether `watched` has any, so that no other write takes its lock.
    is_watching: AtomicBool,
    is_rewritten: AtomicBool,
    has_news: AtomicBool,
}

impl FailedReads {
    pub(super) fn note_failure(&self, bytes: ByteRange) {
        let (blocks, mut unchecked) = (BlockRange::covering(bytes), self.unchecked.lock());
        if unchecked.len() < UNCHECKED_MAX && !unchecked.contains(&blocks) {
            unchecked.push(blocks);
        }
        self.has_news.store(true, SeqCst);
    }

    pub(super) fn note_write(&self, bytes: &ByteRange) {
        let is_hit = |run: &BlockRange| run.overlap(BlockRange::covering(bytes.clone())).is_some();
        if self.is_watching.load(SeqCst) && self.watched.lock().iter().any(is_hit) {
            self.is_rewritten.store(true, SeqCst);
            self.has_news.store(true, SeqCst);
        }
    }

    pub(crate) fn watch(&self, bad: Runs) {
        let mut watched = self.watched.lock();
        self.is_watching.store(!bad.is_empty(), SeqCst);
        *watched = bad;
    }

    /// Returns whether a read has failed, or a bad block has been written, since the last call.
    pub(crate) fn take_news(&self) -> bool {
        self.has_news.swap(false, SeqCst)
    }

    /// Returns the blocks of the reads that have failed since the last call.
    pub(crate) fn take_unchecked(&self) -> Vec<BlockRange> {
        std::mem::take(&mut self.unchecked.lock())
    }

    /// Returns whether a bad block has been written since the last call.
    pub(crate) fn take_rewritten(&self) -> bool {
        self.is_rewritten.swap(false, SeqCst)
    }
}
