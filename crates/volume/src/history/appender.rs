//! Adds old blocks to a [`Layer`], and finds out after a crash which of them are there.
//!
//! Invariant: a block counts as saved only once its batch is complete, and in a lasting layer durable. A batch has one sync,
//! so a power cut can leave an entry without its data. Suppose that recovery finds such an entry for block 7. If the image's
//! block 7 has the entry's checksum, the batch was torn, and the block will be saved again. Otherwise the image has changed,
//! so the data had been durable and is damaged. The entry then stays, and reads of that block fail.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};

use super::layer::{Entry, HEADS_AT_ONCE, Layer, SLOTS_MAX, Saved, ZEROES_MAX, sum_of};
use crate::error::VolumeError;
use crate::image::Image;
use crate::storage::{Operation, Reserve, block_on, is_media_error, sync_and_evict, zeroes};
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, block_count, in_memory};

/// A batch is ended at this many entries, which bounds what recovery must read to about 16 MiB.
pub(super) const BATCH_ENTRIES_MAX: usize = 4096;

/// Old blocks on their way to a layer. Each [`Saved::Data`] comes with a whole block.
#[derive(Debug, Default)]
pub(super) struct OldBlocks(pub Vec<(Saved, Bytes)>);

impl OldBlocks {
    /// Adds `data`, which holds the disk from the start of block `first` on.
    pub(super) fn add(&mut self, first: u64, data: &Bytes) {
        let block_bytes = in_memory(BLOCK_BYTES);
        for (block, at) in (first..).zip((0..data.len()).step_by(block_bytes)) {
            let data = padded(data.slice(at..data.len().min(at + block_bytes)));
            let is_zero = data.as_chunks().0.iter().all(|word| *word == [0; 16]);
            match self.0.last_mut() {
                _ if !is_zero => self.0.push((
                    Saved::Data {
                        block,
                        sum: sum_of(&data),
                    },
                    data,
                )),
                Some((Saved::Zeroes(run), _)) if run.end == block && run.len() < ZEROES_MAX => {
                    run.end += 1
                }
                _ => (self.0).push((Saved::Zeroes(BlockRange::single(block)), Bytes::new())),
            }
        }
    }

    /// Adds that `blocks` were zeroes.
    pub(super) fn add_zeroes(&mut self, blocks: BlockRange) {
        (self.0).extend(
            blocks
                .pieces(ZEROES_MAX)
                .map(|it| (Saved::Zeroes(it), Bytes::new())),
        );
    }

    pub(super) fn data_bytes(&self) -> u64 {
        self.0.iter().map(|(_, data)| data.len() as u64).sum()
    }

    /// Returns about how much space these take in a layer, with their heads.
    pub(super) fn space_bytes(&self) -> u64 {
        self.data_bytes() + 2 * BLOCK_BYTES * (self.0.len() as u64).div_ceil(SLOTS_MAX.into())
    }
}

/// Fills a disk's short last block up with zeroes.
pub(super) fn padded(data: Bytes) -> Bytes {
    let length = data.len().next_multiple_of(in_memory(BLOCK_BYTES));
    if data.len() == length {
        return data;
    }
    let mut whole = zeroes(length);
    whole[..data.len()].copy_from_slice(&data);
    whole.freeze()
}

/// The writing end of a layer. Every method blocks. After an error it must be dropped.
#[derive(Debug)]
pub(super) struct Appender {
    pub layer: Arc<Layer>,
    /// The blocks of the batches that have ended.
    pub saved: Arc<BlockBitmap>,
    /// How many entries have been written, and those of them that are in the last segment, unless that is full.
    length: u32,
    head: Vec<Entry>,
    /// The blocks of the batch that has not ended.
    batch: Vec<BlockRange>,
    /// The data that [`Appender::publish`] has yet to tell of.
    unpublished_bytes: u64,
}

impl Appender {
    /// Begins an empty layer.
    pub(super) fn new(layer: Arc<Layer>) -> Self {
        Self {
            saved: BlockBitmap::new(block_count(layer.size_bytes)).into(),
            layer,
            length: 0,
            head: Vec::new(),
            batch: Vec::new(),
            unpublished_bytes: 0,
        }
    }

    fn mark(&self, blocks: BlockRange) {
        (blocks.overlap(self.saved.whole_disk()).into_iter()).for_each(|it| self.saved.set(it));
    }

    /// Goes on after the entries of `layer` that count. It writes nothing.
    pub(super) fn resume(layer: Arc<Layer>) -> io::Result<Self> {
        let mut this = Self::new(Arc::clone(&layer));
        this.length = layer.length();
        for step in layer.steps(0..this.length) {
            (layer.entries(step)?.iter()).for_each(|entry| this.mark(entry.saved.blocks()));
        }
        this.head = layer.entries(this.length - this.length % layer.slots..this.length)?;
        Ok(this)
    }

    /// Erases whatever an earlier appender has written beyond this one's entries. The end of the batch makes that durable.
    pub(super) fn erase_rest(&self) -> io::Result<()> {
        let layer = &self.layer;
        let end = u64::from(self.length.div_ceil(layer.slots)) * layer.segment_bytes();
        if layer.file.length()? > end {
            layer.file.set_length(end)?;
        }
        match self.head.is_empty() {
            true => Ok(()),
            false => self.write(&[], self.unfinished_head().as_slice(), false),
        }
    }

    /// Takes over a layer that may have more entries than are known to count, and makes them all count durably.
    /// The image must not have changed since the last of them was written, unless that was durable.
    pub(super) fn recover(layer: Arc<Layer>, image: &Image) -> io::Result<Self> {
        sync_and_evict(&*layer.file)?;
        let mut this = Self::resume(Arc::clone(&layer))?;
        let segments = layer.file.length()?.div_ceil(layer.segment_bytes());
        let end = u32::try_from(segments * u64::from(layer.slots)).map_err(|_| layer.lacks(0))?;
        // These follow `this.length`, and may be torn.
        let mut last_batch = Vec::new();
        for step in layer.steps(this.length..end) {
            for found in layer.find_entries(step)? {
                if found.is_some_and(|it| it.begins_batch) {
                    for durable in std::mem::take(&mut last_batch) {
                        this.take_over(Option::ok_or_else(durable, || layer.lacks(this.length))?);
                    }
                }
                last_batch.push(found);
            }
        }
        last_batch.truncate(
            last_batch
                .iter()
                .rposition(Option::is_some)
                .map_or(0, |it| it + 1),
        );
        let mut heads = Vec::new();
        for found in last_batch {
            let mut entry = found.unwrap_or(Entry {
                saved: Saved::Zeroes(BlockRange::default()),
                begins_batch: false,
            });
            if this.is_torn(entry.saved, image)? {
                entry.saved = Saved::Zeroes(BlockRange::default());
            }
            heads.extend(this.take_over(entry));
        }
        if this.length > layer.length() {
            heads.extend(this.unfinished_head());
            (image.history().reserve).spend(0, || this.write(&[], &heads, false))?;
            layer.file.sync()?;
        }
        this.unpublished_bytes = (layer.file.allocated_bytes()?).saturating_sub(layer.data_bytes());
        this.publish();
        Ok(this)
    }

    fn take_over(&mut self, entry: Entry) -> Option<(u32, Vec<Entry>)> {
        self.mark(entry.saved.blocks());
        self.push(entry)
    }

    /// Whether the next entry, which says `saved`, lacks its data, while the image still has that.
    fn is_torn(&self, saved: Saved, image: &Image) -> io::Result<bool> {
        let Saved::Data { block, sum } = saved else {
            return Ok(false);
        };
        let fits = |read: io::Result<Bytes>| match read {
            Err(error) if is_media_error(&error) => Ok(false),
            read => read.map(|data| sum_of(&padded(data)) == sum),
        };
        let place = self.layer.place_of(self.length);
        let own = block_on(self.layer.submit_read(place..place + BLOCK_BYTES));
        let bytes = BlockRange::single(block).to_bytes(self.layer.size_bytes);
        Ok(!fits(own.map(|it| it.freeze()))?
            && !bytes.is_empty()
            && fits(image.read_shared(bytes))?)
    }

    /// Adds `entry` in memory. Returns the number and the entries of the segment that this has filled, if any.
    fn push(&mut self, entry: Entry) -> Option<(u32, Vec<Entry>)> {
        self.head.push(entry);
        self.length += 1;
        let slots = self.layer.slots;
        (self.length.is_multiple_of(slots))
            .then(|| (self.length / slots - 1, std::mem::take(&mut self.head)))
    }

    fn unfinished_head(&self) -> Option<(u32, Vec<Entry>)> {
        (!self.head.is_empty()).then(|| (self.length / self.layer.slots, self.head.clone()))
    }

    /// Writes `old` as a part of the batch.
    pub(super) fn append(&mut self, old: OldBlocks) -> io::Result<()> {
        self.append_with(old, None)
    }

    /// Like [`Appender::append`], but takes from any `reserve` if the drive is full.
    pub(super) fn append_with(
        &mut self,
        old: OldBlocks,
        reserve: Option<&Reserve>,
    ) -> io::Result<()> {
        if old.0.is_empty() {
            return Ok(());
        } else if u64::from(self.length) + old.0.len() as u64 > u64::from(u32::MAX / 2) {
            return Err(VolumeError::HistoryFull.into());
        }
        self.unpublished_bytes += old.data_bytes();
        let (is_fresh, space_bytes) = (self.head.is_empty(), old.space_bytes());
        let (mut runs, mut heads) = (Vec::<(u64, Vec<Bytes>)>::new(), Vec::new());
        for (saved, data) in old.0 {
            let place = self.layer.place_of(self.length);
            match runs.last_mut() {
                _ if data.is_empty() => {}
                Some((at, parts)) if *at + parts.len() as u64 * BLOCK_BYTES == place => {
                    parts.push(data)
                }
                _ => runs.push((place, vec![data])),
            }
            let begins_batch = self.batch.is_empty();
            self.batch.push(saved.blocks());
            heads.extend(self.push(Entry {
                saved,
                begins_batch,
            }));
        }
        heads.extend(self.unfinished_head());
        let write = || self.write(&runs, &heads, is_fresh);
        reserve.map_or_else(write, |it| it.spend(space_bytes, write))
    }

    /// Writes `runs` of blocks at their offsets, and `heads`, which have no earlier entries if they are `fresh`.
    fn write(
        &self,
        runs: &[(u64, Vec<Bytes>)],
        heads: &[(u32, Vec<Entry>)],
        are_fresh: bool,
    ) -> io::Result<()> {
        let file = &self.layer.file;
        let submit = |(offset, parts): &(u64, Vec<Bytes>)| {
            let (offset, parts, durably) = (*offset, parts.clone(), false);
            Arc::clone(file).submit(Operation::Write {
                offset,
                parts,
                durably,
            })
        };
        let mut writes = Vec::new();
        // The last head goes first, because a file system that has made the file long takes the rest at once.
        for (segment, entries) in heads.iter().rev() {
            let head = self.layer.encode_head(*segment, entries).freeze();
            writes.extend(
                self.layer
                    .heads_of(*segment)
                    .into_iter()
                    .rev()
                    .map(|at| (at, vec![head.clone()])),
            );
        }
        writes.extend_from_slice(runs);
        let all = stream::iter(&writes)
            .map(submit)
            .buffered(HEADS_AT_ONCE as usize);
        let mut results: Vec<_> = block_on(all.map(|it| it.map(drop)).collect());
        for (index, (write, result)) in writes.iter().zip(&mut results).enumerate() {
            // A file system may choose other sectors for blocks that have been freed.
            if result.as_ref().is_err_and(is_media_error) && (are_fresh || index >= 2 * heads.len())
            {
                file.punch(write.0..write.0 + write.1.len() as u64 * BLOCK_BYTES)?;
                *result = block_on(submit(write)).map(drop);
            }
        }
        let mut results = results.into_iter();
        for _ in heads {
            match (results.next(), results.next()) {
                (Some(Ok(())), Some(Err(error))) | (Some(Err(error)), Some(Ok(())))
                    if is_media_error(&error) =>
                {
                    tracing::debug!(%error, "a layer has one of its heads only once");
                }
                (one, other) => one.into_iter().chain(other).collect::<io::Result<()>>()?,
            }
        }
        results.collect()
    }

    pub(super) fn batch_entries(&self) -> usize {
        self.batch.len()
    }

    /// Whether the batch should be ended before more is added.
    pub(super) fn has_full_batch(&self) -> bool {
        self.batch.len() >= BATCH_ENTRIES_MAX
    }

    /// Makes the batch durable.
    pub(super) fn sync(&self) -> io::Result<()> {
        self.layer.file.sync()
    }

    /// The same, if it has anything.
    pub(super) fn sync_batch(&self) -> io::Result<()> {
        if !self.batch.is_empty() {
            self.sync()?;
            crate::crash::point("undo-before-store");
        }
        Ok(())
    }

    /// Lets readers see all that has been written.
    pub(super) fn publish(&mut self) {
        (self.layer).publish(self.length, std::mem::take(&mut self.unpublished_bytes));
    }

    /// Counts the batch's blocks as saved.
    pub(super) fn end_batch(&mut self) {
        (std::mem::take(&mut self.batch).into_iter()).for_each(|blocks| self.mark(blocks));
    }

    /// Ends the batch, if it has anything, and lets the image change. Readers come first, since the image may change at once.
    pub(super) fn commit(&mut self, durably: bool) -> io::Result<()> {
        if durably {
            self.sync_batch()?;
        }
        self.publish();
        self.end_batch();
        Ok(())
    }
}
