//! The counts of moves that this host keeps for the controllers, which show only what is kept.
//!
//! They share one file, which is stored in the background: no guest and no stream waits for it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Move, MoveId, Tally};
use tidewater_volume::storage::{LocalDirectory, Slot};

const FILE: &str = "tallies";

type Entries = BTreeMap<MoveId, Entry>;

#[derive(Debug)]
pub(crate) struct Tallies {
    directory: LocalDirectory,
    /// Made when it is first needed, and held while it is written.
    file: Arc<tokio::sync::Mutex<Option<Slot<Entries>>>>,
    stored: Mutex<Entries>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    tally: Tally,
    /// Only the move's source has one.
    outset: Option<Outset>,
}

/// Where a move's count begins in that of the mirror to a peer. A standby's has run before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outset {
    pub peer: CopyId,
    pub bytes_before: u64,
}

impl Tallies {
    /// Other hosts keep the same counts, so a file that can't be read is started over.
    pub(crate) fn open(data: &Path) -> Self {
        let directory = LocalDirectory(data.to_owned());
        let found = Slot::open(&directory, Path::new(FILE))
            .inspect_err(|error| tracing::warn!(%error, "cannot read the moves' counts"));
        let (file, stored) = found.ok().flatten().unzip();
        Self { directory, file: Arc::new(file.into()), stored: stored.unwrap_or_default().into() }
    }

    pub(crate) fn stored(&self) -> BTreeMap<MoveId, Tally> {
        self.stored.lock().iter().map(|(id, entry)| (*id, entry.tally)).collect()
    }

    /// What the move is known to have sent, also before a restart or to another destination.
    pub(crate) fn bytes_sent(&self, job: &Move) -> u64 {
        self.stored.lock().get(&job.id).map_or(0, |entry| entry.tally.bytes_sent)
    }

    /// What the move's mirror had sent before it, if that was stored.
    pub(crate) fn bytes_before(&self, job: &Move) -> Option<u64> {
        let outset = self.stored.lock().get(&job.id)?.outset?;
        (outset.peer == job.to.copy).then_some(outset.bytes_before)
    }

    /// Starts storing `wanted` in place of what is there, unless the last store is still under
    /// way. Returns whether there is anything to store.
    pub(crate) fn keep(
        self: &Arc<Self>,
        wanted: BTreeMap<MoveId, Tally>,
        outset: impl Fn(MoveId) -> Option<Outset>,
    ) -> bool {
        let Ok(mut file) = Arc::clone(&self.file).try_lock_owned() else { return true };
        let stored = self.stored.lock().clone();
        let entries = wanted.into_iter().map(|(id, tally)| {
            let old = stored.get(&id).copied().unwrap_or_default();
            (id, Entry { tally: old.tally.higher(tally), outset: outset(id).or(old.outset) })
        });
        let entries: Entries = entries.collect();
        if entries == stored {
            return false;
        }
        let this = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            // On a full disk, memory is the best that this host has to offer.
            if let Err(error) = this.store(&mut file, &entries) {
                tracing::debug!(%error, "cannot store the moves' counts");
            }
            *this.stored.lock() = entries;
        });
        true
    }

    fn store(&self, file: &mut Option<Slot<Entries>>, entries: &Entries) -> io::Result<()> {
        match file {
            Some(file) => file.store_large(entries)?,
            None => *file = Some(Slot::create(&self.directory, Path::new(FILE), entries)?),
        }
        Ok(())
    }
}
