//! A drive's volatile write cache, which a power cut empties.
//!
//! Writes go straight to the backing file. The cache keeps what they replaced until the next flush,
//! so that a power cut can put it back.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
};

use parking_lot::Mutex;

const BLOCK_BYTES: usize = 4096;

/// For each block that has changed since some moment, its offset and what it held then.
type Undo = BTreeMap<u64, Vec<u8>>;

/// The blocks of one device that have been changed since its last flush.
#[derive(Debug, Default)]
pub(crate) struct WriteCache(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    since_flush: Undo,
    /// `None` while the device has power.
    since_cut: Option<Undo>,
}

impl WriteCache {
    /// Remembers what `bytes` of `backing` hold. The caller changes them next.
    pub(crate) fn before_change(&self, backing: &File, bytes: Range<u64>) -> io::Result<()> {
        let state = &mut *self.0.lock();
        let undo = state.since_cut.as_mut().unwrap_or(&mut state.since_flush);
        let start = bytes.start - bytes.start % BLOCK_BYTES as u64;
        for offset in (start..bytes.end).step_by(BLOCK_BYTES) {
            if let Entry::Vacant(entry) = undo.entry(offset) {
                let mut block = vec![0; BLOCK_BYTES];
                backing.read_exact_at(&mut block, offset)?;
                entry.insert(block);
            }
        }
        Ok(())
    }

    /// Makes every change so far durable, unless the power has been cut.
    pub(crate) fn flush(&self) {
        let mut state = self.0.lock();
        if state.since_cut.is_none() {
            state.since_flush.clear();
        }
    }

    /// Undoes every change since the last flush.
    pub(crate) fn drop_writes(&self, backing: &File) -> io::Result<()> {
        let lost = std::mem::take(&mut self.0.lock().since_flush);
        (lost.iter()).try_for_each(|(offset, block)| backing.write_all_at(block, *offset))
    }

    /// Marks the instant of a power cut. Later writes and flushes succeed, but `settle` undoes them.
    /// This must come before the file system is shut down, because ext4 then flushes its device.
    pub(crate) fn cut_power(&self) {
        self.0.lock().since_cut.get_or_insert_default();
    }

    /// Makes `backing` hold what outlives the cut, and leaves the cache empty and powered. It asks
    /// `is_lost` once for each block that was unflushed at the cut.
    pub(crate) fn settle(
        &self,
        backing: &File,
        mut is_lost: impl FnMut() -> bool,
    ) -> io::Result<()> {
        let state = std::mem::take(&mut *self.0.lock());
        let lost = state.since_flush.iter().filter(|_| is_lost());
        let mut undone = state.since_cut.iter().flatten().chain(lost);
        undone.try_for_each(|(offset, block)| backing.write_all_at(block, *offset))
    }
}
