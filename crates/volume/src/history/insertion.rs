//! Puts an instant that another copy has sent into the chain, just before an *anchor* that the chain has already.
//!
//! Invariant: an inserted layer changes no other instant. Suppose that the chain has a pin and then the anchor, and that the
//! new layer has block 7, which the pin's layer lacks. The pin would now find the wrong block 7. So the anchor's version of it
//! is first added to the pin's layer. One store of the list then makes that longer and names the new one.

use std::io;
use std::sync::Arc;

use super::appender::{Appender, BATCH_ENTRIES_MAX, OldBlocks};
use super::differences::{OldRun, claim};
use super::layer::Layer;
use super::{FrozenView, Holder};
use crate::error::VolumeError;
use crate::storage::expect_room;
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, block_count, within};

/// The layer before is given this many pieces at a time, each with at most this many blocks.
const STEP_PIECES: usize = 64;
const STEP_BLOCKS: u64 = 16;
/// The new layer is synced after this many entries. No recovery reads it, so this only bounds the last sync, to about 128 MiB.
/// With a guest's far smaller batches a transfer took an eighth longer (`journal/snapshot-times.md`).
const SYNC_ENTRIES: usize = 1 << 15;

/// A layer that is being received. It counts for nothing before [`Insertion::finish`]. Every method blocks.
#[derive(Debug)]
pub(crate) struct Insertion {
    anchor: Arc<FrozenView>,
    appender: Appender,
    pub added: BlockBitmap,
}

impl Insertion {
    /// Begins an instant of `size_bytes` that differs from `anchor` at most in the blocks that will be added. A chain takes one
    /// at a time.
    pub(crate) fn begin(anchor: Arc<FrozenView>, size_bytes: u64) -> io::Result<Self> {
        // The anchor may be merged into this layer, and earlier instants may need all of it.
        let (image, size_bytes) = (anchor.image(), size_bytes.max(anchor.size_bytes()));
        image.history().set_inherited(false);
        let layer = (image.history()).change(image, |chain| chain.begin_incoming(size_bytes))?;
        Ok(Self {
            anchor,
            appender: Appender::new(layer),
            added: BlockBitmap::new(block_count(size_bytes)),
        })
    }

    /// Goes on against another `anchor`, unless the layer is too small for that or has been emptied.
    pub(crate) fn with_anchor(self, anchor: Arc<FrozenView>) -> Option<Self> {
        let is_whole = anchor
            .image()
            .history()
            .chain
            .lock()
            .check_incoming()
            .is_ok();
        (is_whole && anchor.size_bytes() <= self.appender.layer.size_bytes)
            .then_some(Self { anchor, ..self })
    }

    /// Adds those blocks of `runs` that it lacks. After an error it must be dropped.
    pub(crate) fn add(&mut self, runs: &[OldRun]) -> io::Result<()> {
        let mut old = OldBlocks::default();
        for OldRun { blocks, data } in runs {
            for new in claim(&self.added, *blocks) {
                let part = within(&new.to_bytes(u64::MAX), blocks.start * BLOCK_BYTES);
                match data.is_empty() {
                    true => old.add_zeroes(new),
                    false => old.add(new.start, &data.slice(part)),
                }
            }
        }
        append(&self.anchor, &mut self.appender, old, SYNC_ENTRIES)
    }

    /// Durably has `holder` keep the instant.
    pub(crate) fn finish(self, holder: Holder) -> io::Result<()> {
        let Self {
            anchor,
            mut appender,
            added,
        } = self;
        let (image, history) = (anchor.image(), anchor.image().history());
        let serial = anchor.serial().ok_or(VolumeError::InstantGivenUp)?;
        appender.sync()?;
        appender.commit(false)?;
        // The blocks that have changed since the anchor are durable in the layers, and this sees to the others.
        image.sync()?;

        // Nothing else writes to a layer that is not the newest, or takes one out of the chain's middle.
        let mut merging = history.merging.lock();
        merging.interrupt();
        let before = history.change(image, |chain| {
            let index = chain.position(serial).ok_or(VolumeError::InstantGivenUp)?;
            // The stored list may still call that layer open.
            chain.is_stored = false;
            chain.store_if_changed()?;
            Ok(index
                .checked_sub(1)
                .map(|it| Arc::clone(&chain.links[it].layer)))
        })?;
        let before = before
            .map(|layer| shield(&anchor, layer, &added))
            .transpose()?;
        history.change(image, |chain| {
            anchor.check().map_err(io::Error::other)?;
            let inserted = chain.insert_incoming(&appender.layer, serial, before)?;
            chain.hold(inserted, holder)
        })
    }
}

/// Adds `old`, and ends the batch if that then has `entries_max`.
fn append(
    anchor: &FrozenView,
    appender: &mut Appender,
    old: OldBlocks,
    entries_max: usize,
) -> io::Result<()> {
    let history = anchor.image().history();
    expect_room(&*history.directory, old.data_bytes())?;
    // The files of a closed copy may belong to its next opening, and those of a full one may have been emptied.
    let chain = history.chain.lock();
    if chain.is_closed() {
        return Err(VolumeError::Closed.into());
    }
    anchor.check().map_err(io::Error::other)?;
    chain.check_incoming()?;
    appender.append(old)?;
    drop(chain);
    if appender.batch_entries() >= entries_max {
        appender.sync()?;
        appender.end_batch();
    }
    Ok(())
}

/// Durably adds the anchor's version of those `blocks` that `layer` lacks. They do not count yet.
fn shield(anchor: &FrozenView, layer: Arc<Layer>, blocks: &BlockBitmap) -> io::Result<Appender> {
    let size_bytes = layer.size_bytes.min(anchor.size_bytes());
    let mut appender = Appender::resume(layer)?;
    (anchor.image().history()).change(anchor.image(), |_| appender.erase_rest())?;
    let saved = Arc::clone(&appender.saved);
    let mut lacking = (blocks.runs(BlockRange::new(0, block_count(size_bytes))))
        .flat_map(|run| claim(&saved, run))
        .flat_map(|run| run.pieces(STEP_BLOCKS))
        .map(|run| run.to_bytes(anchor.size_bytes()));
    while let pieces = Vec::from_iter(lacking.by_ref().take(STEP_PIECES))
        && !pieces.is_empty()
    {
        let (found, mut old) = (anchor.read_all_with_marks(&pieces), OldBlocks::default());
        for (piece, data) in pieces.iter().zip(found.map_err(io::Error::other)?) {
            old.add(piece.start / BLOCK_BYTES, &data.into());
        }
        append(anchor, &mut appender, old, BATCH_ENTRIES_MAX)?;
    }
    appender.sync()?;
    appender.end_batch();
    Ok(appender)
}
