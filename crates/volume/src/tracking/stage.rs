//! Where acknowledged writes wait for their intent to become durable.
//!
//! Batches alternate between two files: one takes writes while the other is being applied. The
//! files are never synced. They are there for a crash of the agent, which the page cache outlives.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use crate::edit::{Edit, overlap};
use crate::storage::{Directory, File, Reader, Writer, corrupt};

pub(crate) const STAGE_FILES: [&str; 2] = ["stage.0", "stage.1"];

/// Longer writes are staged in pieces.
pub(crate) const PIECE_BYTES_MAX: u64 = 1 << 20;
/// Far more than any batch holds.
const BATCH_WEIGHT_MAX: u64 = 256 << 20;

/// Batches are held in memory too. Once all of a host's add up to this, each stays small.
const HELD_BYTES_MAX: u64 = 128 << 20;

static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Staged {
    Yes,
    /// Commit, and try again.
    Full,
}

#[derive(Debug)]
pub(crate) struct Batch {
    pub sequence: u64,
    pub edits: Vec<Edit>,
    /// When the first edit came.
    pub since: Instant,
    /// That of its edits, which is its part of `HELD_BYTES`.
    weight: u64,
}

impl Drop for Batch {
    fn drop(&mut self) {
        HELD_BYTES.fetch_sub(self.weight, Ordering::Relaxed);
    }
}

#[derive(Debug)]
pub(crate) struct Stage {
    files: [Arc<dyn File>; 2],
    salt: u64,
    writer: Writer,
    batch_bytes_max: u64,
    open: Batch,
    /// Stays until it is in the image.
    sealed: Option<Arc<Batch>>,
}

impl Batch {
    fn new(sequence: u64) -> Self {
        Self { sequence, edits: Vec::new(), since: Instant::now(), weight: 0 }
    }

    /// As much of batch `sequence` as its file still has.
    pub(crate) fn recover(directory: &dyn Directory, salt: u64, sequence: u64) -> io::Result<Self> {
        let mut batch = Self::new(sequence);
        if let Some(file) = directory.open(Path::new(STAGE_FILES[half(sequence)]))? {
            let mut reader = Reader::new(file, salt.wrapping_add(sequence));
            while let Some((bytes, payload)) = reader.read()? {
                let edit = Edit::from_record(bytes, payload);
                let edit = edit.filter(|edit| batch.weight + edit.weight() <= BATCH_WEIGHT_MAX);
                batch.push(edit.ok_or_else(|| corrupt("the stage has an impossible edit"))?);
            }
        }
        Ok(batch)
    }

    pub(crate) fn weight(&self) -> u64 {
        self.weight
    }

    fn push(&mut self, edit: Edit) {
        if self.edits.is_empty() {
            self.since = Instant::now();
        }
        self.weight += edit.weight();
        HELD_BYTES.fetch_add(edit.weight(), Ordering::Relaxed);
        self.edits.push(edit);
    }
}

fn half(sequence: u64) -> usize {
    usize::from(sequence % 2 == 1)
}

impl Stage {
    /// An empty stage, whose first batch follows `applied`.
    pub(crate) fn create(directory: &dyn Directory, salt: u64, applied: u64) -> io::Result<Self> {
        let [even, odd] = STAGE_FILES.map(|name| directory.create(Path::new(name)));
        let files = [even?, odd?];
        let writer = Self::writer(&files, salt, applied + 1);
        let (open, batch_bytes_max) = (Batch::new(applied + 1), directory.limits().batch_bytes);
        Ok(Self { files, salt, writer, batch_bytes_max, open, sealed: None })
    }

    fn writer(files: &[Arc<dyn File>; 2], salt: u64, sequence: u64) -> Writer {
        Writer::new(Arc::clone(&files[half(sequence)]), salt.wrapping_add(sequence))
    }

    pub(crate) fn push(&mut self, edit: &Edit) -> io::Result<Staged> {
        let is_memory_short = HELD_BYTES.load(Ordering::Relaxed) >= HELD_BYTES_MAX;
        if self.writer.length() >= self.batch_bytes_max || (is_memory_short && self.is_filling()) {
            return Ok(Staged::Full);
        }
        self.writer.append(&edit.bytes(), edit.payload())?;
        self.open.push(edit.clone());
        Ok(Staged::Yes)
    }

    /// Whether the open batch should be committed now, so that the guest never finds it full.
    pub(crate) fn is_filling(&self) -> bool {
        self.writer.length() >= self.batch_bytes_max / 16
    }

    /// The oldest batch that is not in the image. It takes no more edits.
    pub(crate) fn seal(&mut self) -> Option<Arc<Batch>> {
        if self.sealed.is_none() && !self.open.edits.is_empty() {
            let next = self.open.sequence + 1;
            self.writer = Self::writer(&self.files, self.salt, next);
            self.sealed = Some(Arc::new(std::mem::replace(&mut self.open, Batch::new(next))));
        }
        self.sealed.clone()
    }

    pub(crate) fn applied(&mut self) {
        self.sealed = None;
    }

    /// The sequence that will hold the newest edit.
    pub(crate) fn newest_sequence(&self) -> u64 {
        self.open.sequence - u64::from(self.open.edits.is_empty())
    }

    /// When the oldest edit that is not in the image came.
    pub(crate) fn waiting_since(&self) -> Option<Instant> {
        self.batches().find(|batch| !batch.edits.is_empty()).map(|batch| batch.since)
    }

    /// The edits that touch `bytes`, oldest first.
    pub(crate) fn edits_in(&self, bytes: &Range<u64>) -> Vec<Edit> {
        let edits = self.batches().flat_map(|batch| &batch.edits);
        edits.filter(|edit| overlap(&edit.bytes(), bytes).is_some()).cloned().collect()
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.sealed.as_deref().into_iter().chain([&self.open])
    }
}
