//! The file `filled`, which stands in for the map of holes while an empty replica is being filled.
//!
//! A failed flush can leave another file's old data in the blocks that an image has been given since its last sync. The
//! map undoes those writes by marking every hole ahead, which takes time in proportion to the disk's size. An image that
//! began empty needs only the opposite list, and can write that afterwards.
//!
//! Invariant: the log up to a checkpoint lists every block with data that the stream would not send again after that
//! checkpoint, and none that may have been given a new place since. Suppose that blocks 1 and 9 arrive, then a checkpoint,
//! then block 5, and that the power fails. The next opening erases all but 1 and 9, and the stream sends 5 again. If block 9 is trimmed,
//! it leaves the list first, because its next write will get a new place.
//!
//! A log that lacks the replica's checkpoint is damaged or outdated, and erases nothing. It lasts for one opening at most.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Epoch};

use crate::checksums::remove_files;
use crate::image::{Image, Room, WriteBatch};
use crate::state::{Checkpoint, Staging, State};
use crate::storage::{Directory, Reader, Writer, is_corrupt};
use crate::units::{BlockBitmap, BlockRange, BlockSet, Runs, block_count};
use crate::write_op::{WriteOp, net_effect};

pub(crate) const FILL_LOG_FILE: &str = "filled";
/// A guest that rewrites its disk during a long move would make the log grow without end. So the map takes over once the
/// log has this size, and a 256th of the image's. The constants are judgements.
const BYTES_MIN: u64 = 16 << 20;
const IMAGE_SHARE: u64 = 256;
/// The most runs in one record, and the most that are erased together.
const RUNS_MAX: usize = 1 << 16;

#[derive(Debug, Serialize, Deserialize)]
enum FillRecord {
    /// These blocks have been written and synced.
    Filled(Runs),
    /// These blocks are about to become holes.
    Trimmed(Runs),
    /// The records so far cover this checkpoint.
    Covers(Checkpoint),
}

/// The log of one open replica. Every method may block.
#[derive(Debug)]
pub(super) struct FillLog {
    directory: Arc<dyn Directory>,
    image: Arc<Image>,
    copy: CopyId,
    /// Present while the file exists. The lock is taken first.
    writer: Mutex<Option<Writer>>,
    /// The blocks that have been written, and that the log lacks. The lock is never held over I/O.
    unlogged: Mutex<Option<BlockSet>>,
}

impl FillLog {
    pub(super) fn new(directory: &Arc<dyn Directory>, image: &Arc<Image>, copy: CopyId) -> Self {
        Self {
            directory: Arc::clone(directory),
            image: Arc::clone(image),
            copy,
            writer: Mutex::default(),
            unlogged: Mutex::default(),
        }
    }

    /// Begins the log if the image is empty and would keep a map. There must be no log, no checkpoint and no write under way.
    pub(super) fn begin(&self) -> io::Result<()> {
        let mut writer = self.writer.lock();
        if self.image.seek_data(0)?.is_some() || !self.image.file().can_pause_hole_map() {
            return Ok(());
        }
        *writer = Some(Writer::new(
            self.directory.create(Path::new(FILL_LOG_FILE))?,
            self.copy.0,
        ));
        // After a failure the stream ends, and the next one ends this log.
        self.directory.sync()?;
        *self.unlogged.lock() = Some(BlockSet::default());
        self.image.file().pause_hole_map(true);
        Ok(())
    }

    /// Runs `make`, which gives the image `writes`.
    pub(super) fn record(
        &self,
        writes: &[WriteOp],
        make: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        if self.unlogged.lock().is_none() {
            return make();
        }
        let (mut filled, mut trimmed) = (Runs::new(), Runs::new());
        for write in net_effect(writes) {
            let blocks = BlockRange::inside(write.bytes());
            if write.data().is_some() {
                filled.push(write.blocks());
            } else if !blocks.is_empty() && self.image.may_have_data(&write.bytes())? {
                trimmed.push(blocks);
            }
        }
        if !trimmed.is_empty()
            && let Some(writer) = &mut *self.writer.lock()
        {
            writer.append(&FillRecord::Trimmed(trimmed.clone()), &[])?;
            writer.sync_records()?;
            if let Some(unlogged) = &mut *self.unlogged.lock() {
                trimmed.into_iter().for_each(|run| unlogged.remove(run));
            }
        }
        make()?;
        if let Some(unlogged) = &mut *self.unlogged.lock() {
            filled.into_iter().for_each(|run| unlogged.insert(run));
        }
        Ok(())
    }

    /// Syncs the image, and makes the log cover `checkpoint`. Returns false if the log must end before that is stored.
    pub(super) fn sync_image(&self, checkpoint: Checkpoint) -> io::Result<bool> {
        let mut writer = self.writer.lock();
        let filled = self.unlogged.lock().as_mut().map(std::mem::take);
        self.image.sync()?;
        let Some((writer, filled)) = writer.as_mut().zip(filled) else {
            return Ok(writer.is_none());
        };
        let filled = Runs::from_iter(filled.iter());
        let records = filled
            .chunks(RUNS_MAX)
            .map(|runs| FillRecord::Filled(runs.to_vec()));
        let mut records = records.chain([FillRecord::Covers(checkpoint)]);
        let stored = records.try_for_each(|record| writer.append(&record, &[]));
        let bytes_max = BYTES_MIN + self.image.allocated_bytes() / IMAGE_SHARE;
        if stored.and_then(|()| writer.sync_records()).is_err() || writer.length() > bytes_max {
            self.stop();
            return Ok(false);
        }
        Ok(true)
    }

    /// Lets the map protect the writes that begin from now on. The file must go before another checkpoint is stored, unless
    /// that is a cutover's. This never waits.
    pub(super) fn stop(&self) {
        self.image.file().pause_hole_map(false);
        *self.unlogged.lock() = None;
    }

    /// Whether the file exists.
    pub(super) fn exists(&self) -> bool {
        self.writer.lock().is_some()
    }

    /// Durably removes the file. The writes that began before [`FillLog::stop`] must have ended.
    pub(super) fn remove(&self) -> io::Result<()> {
        let mut writer = self.writer.lock();
        self.image.sync()?;
        self.directory.remove(Path::new(FILL_LOG_FILE))?;
        self.directory.sync()?;
        *writer = None;
        Ok(())
    }
}

/// Syncs the image and removes the log that an earlier opening has kept, if there is one. If it `undoes`, the writes that
/// the log lacks are erased first. It must come before any write.
pub(crate) fn end_earlier(
    directory: &dyn Directory,
    image: &Arc<Image>,
    copy: CopyId,
    state: &State,
    undoes: bool,
) -> io::Result<()> {
    let Some(file) = directory.open(Path::new(FILL_LOG_FILE))? else {
        return Ok(());
    };
    let is_being_filled = state.epochs.won == Epoch::UNINITIALIZED
        && state.point.is_none()
        && state.staging == Staging::Nothing;
    if undoes && is_being_filled {
        let kept = BlockBitmap::new(block_count(image.size_bytes()));
        if read(Reader::new(file, copy.0), state.checkpoint, &kept)? {
            erase_all_but(image, &kept)?;
        }
    }
    image.sync()?;
    remove_files(directory, &[FILL_LOG_FILE])
}

/// Sets the listed blocks in `kept`, and returns whether the log covers `checkpoint`.
fn read(
    mut reader: Reader,
    checkpoint: Option<Checkpoint>,
    kept: &BlockBitmap,
) -> io::Result<bool> {
    let mut is_covered = checkpoint.is_none();
    let inside = |runs: Runs| {
        runs.into_iter()
            .filter_map(|run| run.overlap(kept.whole_disk()))
    };
    loop {
        match reader.read() {
            Ok(Some((FillRecord::Filled(runs), _))) => inside(runs).for_each(|run| kept.set(run)),
            Ok(Some((FillRecord::Trimmed(runs), _))) => {
                inside(runs).for_each(|run| kept.clear(run))
            }
            Ok(Some((FillRecord::Covers(covered), _))) => is_covered |= checkpoint == Some(covered),
            Err(error) if !is_corrupt(&error) => return Err(error),
            Ok(None) | Err(_) => return Ok(is_covered),
        }
    }
}

fn erase_all_but(image: &Arc<Image>, kept: &BlockBitmap) -> io::Result<()> {
    let (all, mut start, mut trims) = (kept.whole_disk(), 0, Vec::new());
    for run in kept.runs(all).chain([BlockRange::new(all.end, all.end)]) {
        if start < run.start {
            let gap = BlockRange::new(start, run.start).to_bytes(image.size_bytes());
            for data in image.unchecked_data_in(gap) {
                let blocks = BlockRange::covering(data?);
                trims.push(WriteOp::zero(blocks.to_bytes(image.size_bytes())));
            }
        }
        start = run.end;
    }
    (trims.chunks(RUNS_MAX))
        .try_for_each(|some| image.write_blocking(WriteBatch::new(some), Room::Reserve))
}
