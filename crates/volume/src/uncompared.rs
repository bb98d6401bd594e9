//! The standbys that may have the only sound version of a block which their owner has taken unchecked.
//!
//! Invariant: an owner gives an unproven block a checksum only once its standbys are listed here. Suppose that a bit
//! flips in a block, and a power cut then costs that block its checksum. The damage gets a new one, and only a comparison
//! with the standby can still find it. Until that has been made, the standby's copy must not expire.
//!
//! The file has just the standbys. So one that is still listed when the copy is opened is compared in every block.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

use crate::storage::{Directory, LazySlot, Slot, is_corrupt};
use crate::units::{BlockRange, BlockSet};

const FILE: &str = "uncompared";

/// The list. An owner that has never taken a block unchecked beside a standby has no such file.
#[derive(Debug)]
pub struct UncomparedStandbys {
    directory: Arc<dyn Directory>,
    /// The file, and what it holds. It is held while that is written.
    slot: Mutex<(LazySlot<Vec<CopyId>>, Vec<CopyId>)>,
    /// The blocks in which each standby has yet to be compared. The lock is never held over I/O.
    blocks: Mutex<BTreeMap<CopyId, BlockSet>>,
}

impl UncomparedStandbys {
    pub(crate) fn open(directory: &Arc<dyn Directory>, disk: BlockRange) -> io::Result<Self> {
        let (slot, stored) = match Slot::open_and_rewrite(&**directory, Path::new(FILE)) {
            Err(error) if is_corrupt(&error) => (None, None),
            found => found?.unzip(),
        };
        let stored: Vec<CopyId> = stored.unwrap_or_default();
        let blocks = stored.iter().map(|it| (*it, BlockSet::from_iter([disk])));
        Ok(Self {
            directory: Arc::clone(directory),
            blocks: Mutex::new(blocks.collect()),
            slot: Mutex::new((slot.into(), stored)),
        })
    }

    /// Returns the standbys, some of which may have been retired since. This never waits for I/O.
    pub fn get(&self) -> Vec<CopyId> {
        self.blocks.lock().keys().copied().collect()
    }

    /// Returns the first block in which `standby` has yet to be compared. This never waits for I/O.
    pub fn next_block(&self, standby: CopyId) -> Option<u64> {
        Some(self.blocks.lock().get(&standby)?.iter().next()?.start)
    }

    /// Durably notes that `standbys` have yet to be compared in `unchecked`, and drops the copies that are gone. After an
    /// error that lasts only while this copy is open. It blocks.
    pub fn add(
        &self,
        standbys: &[CopyId],
        unchecked: &[BlockRange],
        is_gone: impl Fn(CopyId) -> bool,
    ) -> io::Result<()> {
        self.change(|all| {
            all.retain(|copy, _| !is_gone(*copy));
            for standby in standbys {
                let blocks = all.entry(*standby).or_default();
                unchecked.iter().for_each(|run| blocks.insert(*run));
            }
        })
    }

    /// Notes that `standby` has been `compared` in these blocks. It blocks.
    pub fn note_compared(&self, standby: CopyId, compared: BlockRange) -> io::Result<()> {
        self.change(|all| (all.get_mut(&standby).into_iter()).for_each(|it| it.remove(compared)))
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<CopyId, BlockSet>)) -> io::Result<()> {
        let (slot, stored) = &mut *self.slot.lock();
        let mut all = self.blocks.lock();
        change(&mut all);
        all.retain(|_, blocks| !blocks.is_empty());
        drop(all);
        let standbys = self.get();
        if standbys != *stored {
            slot.store(&*self.directory, Path::new(FILE), &standbys)?;
            *stored = standbys;
        }
        Ok(())
    }

    /// Waits for a change that is under way, and stores no later one.
    pub(crate) fn close(&self) {
        self.slot.lock().0 = LazySlot::Closed;
    }
}
