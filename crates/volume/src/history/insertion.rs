//! Puts an instant that another copy has sent into the chain, just before an *anchor* that the chain has already.
//!
//! Invariant: an inserted layer changes no other instant. Suppose that the chain has a pin and then the anchor, and that the
//! new layer has block 7, which the pin's layer lacks. The pin would now find the wrong block 7. So the anchor's version of it
//! is first added to the pin's layer. One store of the list then makes that longer and names the new one.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::appender::{Appender, OldBlocks};
use super::layer::Layer;
use super::{FrozenView, Holder};
use crate::error::VolumeError;
use crate::storage::expect_room;
use crate::units::{BlockBitmap, BlockRange, block_count};

/// This many blocks are added to the layer before at a time.
const STEP_BLOCKS: u64 = 256;

/// A layer that is being received. It counts for nothing before [`Insertion::finish`]. Every method blocks.
#[derive(Debug)]
pub(crate) struct Insertion {
    anchor: Arc<FrozenView>,
    appender: Appender,
}

impl Insertion {
    /// Begins an instant that differs from `anchor` at most in the blocks that will be added. A chain takes one at a time.
    pub(crate) fn begin(anchor: Arc<FrozenView>) -> io::Result<Self> {
        let (image, size_bytes) = (anchor.image(), anchor.size_bytes());
        let layer = (image.history()).change(image, |chain| chain.begin_incoming(size_bytes))?;
        let appender = Appender::new(layer);
        Ok(Self { anchor, appender })
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.anchor.size_bytes()
    }

    /// Adds `data`, which the instant has from the start of block `first` on. No block may be added twice.
    pub(crate) fn add(&mut self, first: u64, data: &Bytes) -> io::Result<()> {
        append(&self.anchor, &mut self.appender, first, data)
    }

    /// Durably has `holder` keep the instant.
    pub(crate) fn finish(self, holder: Holder) -> io::Result<()> {
        let Self {
            anchor,
            mut appender,
        } = self;
        let (image, history) = (anchor.image(), anchor.image().history());
        let serial = anchor.serial().ok_or(VolumeError::InstantGivenUp)?;
        appender.sync()?;
        appender.commit(false)?;
        // The blocks that have changed since the anchor are durable in the layers, and this sees to the others.
        image.sync()?;

        // Nothing else writes to a layer that is not the newest, or takes one out of the chain's middle.
        let _merging = history.merging.lock();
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
            .map(|layer| shield(&anchor, layer, &appender.saved))
            .transpose()?;
        history.change(image, |chain| {
            anchor.check().map_err(io::Error::other)?;
            let inserted = chain.insert_incoming(&appender.layer, serial, before)?;
            chain.hold(inserted, holder)
        })
    }
}

fn append(
    anchor: &FrozenView,
    appender: &mut Appender,
    first: u64,
    data: &Bytes,
) -> io::Result<()> {
    let mut old = OldBlocks::default();
    old.add(first, data);
    let history = anchor.image().history();
    expect_room(&*history.directory, old.data_bytes())?;
    // The files of a closed copy may belong to its next opening.
    let chain = history.chain.lock();
    if chain.is_closed() {
        return Err(VolumeError::Closed.into());
    }
    appender.append(old)?;
    drop(chain);
    if appender.has_full_batch() {
        appender.sync()?;
        appender.end_batch();
    }
    Ok(())
}

/// Durably adds the anchor's version of those `blocks` that `layer` lacks. They do not count yet.
fn shield(anchor: &FrozenView, layer: Arc<Layer>, blocks: &BlockBitmap) -> io::Result<Appender> {
    let whole = BlockRange::new(0, block_count(layer.size_bytes));
    let mut appender = Appender::resume(layer)?;
    (anchor.image().history()).change(anchor.image(), |_| appender.erase_rest())?;
    for mut rest in blocks.runs(whole) {
        while !rest.is_empty() {
            let present = appender.saved.next_run(rest);
            let lacking = rest.before(present.map_or(rest.end, |it| it.start));
            for step in lacking.into_iter().flat_map(|it| it.pieces(STEP_BLOCKS)) {
                let data = anchor.read_with_marks(step.to_bytes(anchor.size_bytes()));
                append(
                    anchor,
                    &mut appender,
                    step.start,
                    &data.map_err(io::Error::other)?.into(),
                )?;
            }
            rest.start = present.map_or(rest.end, |it| it.end);
        }
    }
    appender.sync()?;
    appender.end_batch();
    Ok(appender)
}

impl super::History {
    /// Sets the `blocks` in which the instant of `holder` may differ from that of the later `anchor`, or else from the image.
    pub(crate) fn mark_differences(
        &self,
        holder: Holder,
        anchor: Option<Holder>,
        blocks: &BlockBitmap,
    ) -> io::Result<()> {
        let links = self.shown.lock().links.clone();
        let place = |holder| links.iter().position(|it| it.holders.contains(&holder));
        let between = place(holder).zip(anchor.map_or(Some(links.len()), place));
        let between = between.and_then(|(first, end)| links.get(first..end));
        for layer in between
            .ok_or(VolumeError::InstantGivenUp)?
            .iter()
            .map(|it| &it.layer)
        {
            for step in layer.steps(0..layer.length()) {
                let saved = layer.entries(step)?.into_iter().map(|it| it.saved.blocks());
                (saved.filter_map(|it| it.overlap(blocks.whole_disk())))
                    .for_each(|it| blocks.set(it));
            }
        }
        Ok(())
    }
}
