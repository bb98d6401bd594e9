//! The file in which an owner lists the replicas that it knows to differ, in case the registry forgets that.
//! A second file says in which blocks.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

use crate::storage::{Directory, LazySlot, Slot, is_corrupt};
use crate::units::{BlockRange, BlockSet, Runs};

const FILE: &str = "differences";
const BLOCKS_FILE: &str = "differing-blocks";
/// This many runs for each of a disk's replicas fit in that file. The last one grows to cover any more.
const RUNS_MAX: usize = 128;

type DifferingBlocks = BTreeMap<CopyId, Runs>;

/// The stored list. A copy that has never found a difference has no such file.
#[derive(Debug)]
pub struct DifferencesFile {
    directory: Arc<dyn Directory>,
    /// Held while the file is written.
    slot: Mutex<LazySlot<Vec<CopyId>>>,
    durable: Mutex<Vec<CopyId>>,
    /// Taken after `slot`.
    blocks_slot: Mutex<LazySlot<DifferingBlocks>>,
    /// The blocks in which each replica was found to differ, and whether the file lacks any.
    blocks: Mutex<(DifferingBlocks, bool)>,
}

impl DifferencesFile {
    pub(crate) fn open(directory: &Arc<dyn Directory>) -> io::Result<Self> {
        let (slot, stored) = match Slot::open_and_rewrite(&**directory, Path::new(FILE)) {
            Ok(found) => found.unzip(),
            // The disk's record has the list too.
            Err(error) if is_corrupt(&error) => (None, None),
            Err(error) => return Err(error),
        };
        let (blocks_slot, blocks) =
            match Slot::open_and_rewrite(&**directory, Path::new(BLOCKS_FILE)) {
                Err(error) if is_corrupt(&error) => (None, None),
                found => found?.unzip(),
            };
        Ok(Self {
            blocks_slot: Mutex::new(blocks_slot.into()),
            blocks: Mutex::new((blocks.unwrap_or_default(), false)),
            directory: Arc::clone(directory),
            slot: Mutex::new(slot.into()),
            durable: Mutex::new(stored.unwrap_or_default()),
        })
    }

    /// The list as it was last made durable. This never waits for a sync.
    pub fn get(&self) -> Vec<CopyId> {
        self.durable.lock().clone()
    }

    /// Notes that `replica` differs in `blocks`. The next [`DifferencesFile::update`] stores that.
    pub fn note_blocks(&self, replica: CopyId, blocks: &[BlockRange]) {
        let (all, has_news) = &mut *self.blocks.lock();
        let known = all.entry(replica).or_default();
        let mut runs =
            Runs::from_iter(BlockSet::from_iter(known.iter().chain(blocks).copied()).iter());
        if let Some(last) = runs.last().copied().filter(|_| runs.len() > RUNS_MAX) {
            runs.truncate(RUNS_MAX);
            runs[RUNS_MAX - 1].end = last.end;
        }
        *has_news |= std::mem::replace(known, runs) != *known;
    }

    /// Whether any blocks are yet to be stored.
    pub fn has_new_blocks(&self) -> bool {
        self.blocks.lock().1
    }

    /// Returns the first of `blocks` in which `replica`, which is known to differ, may have been found to.
    pub fn first_suspect_in(&self, replica: CopyId, blocks: &[BlockRange]) -> Option<BlockRange> {
        match self.blocks.lock().0.get(&replica) {
            Some(known) => {
                (blocks.iter()).find_map(|run| known.iter().find_map(|it| it.overlap(*run)))
            }
            // An earlier owner or an earlier version has found the difference.
            None => blocks.first().copied(),
        }
    }

    /// Durably replaces the list with what `change` makes of it. Calls take turns.
    pub fn update(&self, change: impl FnOnce(&[CopyId]) -> Vec<CopyId>) -> io::Result<()> {
        let mut slot = self.slot.lock();
        let before = self.get();
        let after = change(&before);
        if after != before {
            slot.store(&*self.directory, Path::new(FILE), &after)?;
            self.durable.lock().clone_from(&after);
        }
        let mut blocks = self.blocks.lock();
        let count = blocks.0.len();
        (blocks.0).retain(|replica, _| after.contains(replica) || !before.contains(replica));
        if std::mem::take(&mut blocks.1) || blocks.0.len() < count {
            let stored = blocks.0.clone();
            drop(blocks);
            (self.blocks_slot.lock())
                .store(&*self.directory, Path::new(BLOCKS_FILE), &stored)
                .inspect_err(|_| self.blocks.lock().1 = true)?;
        }
        Ok(())
    }

    /// Waits for an update that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
        *self.blocks_slot.lock() = LazySlot::Closed;
    }
}
