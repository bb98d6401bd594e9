//! Reads the blocks in which one instant may differ from a later one, in the order in which the layers have them.
//!
//! Invariant: each block comes once, as the earlier instant has it. Suppose that its own layer has block 7, and the next has
//! blocks 7 and 9. Block 7 comes from the first and block 9 from the second. A guest that wrote at random has still left
//! them one after the other in those files, so they are read at the drive's full speed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::appender::padded;
use super::layer::{HEADS_AT_ONCE, Layer, Saved, sum_of};
use super::{FrozenView, History, Holder};
use crate::error::VolumeError;
use crate::image::Image;
use crate::storage::{block_on, is_media_error, read_each_block};
use crate::units::{
    BLOCK_BYTES, BlockBitmap, BlockRange, BlockSet, block_count, in_memory, within,
};

/// A shorter run is read without a look at the image's holes. It is a judgement.
const HOLE_BLOCKS_MIN: u64 = 16;

/// Some blocks of an instant.
#[derive(Clone, Debug)]
pub struct OldRun {
    /// Which they are.
    pub blocks: BlockRange,
    /// Their whole contents, or nothing if they are zeroes.
    pub data: Bytes,
}

impl OldRun {
    /// Returns the blocks in which this has the marks of lost sectors of the disk of `image`.
    pub(crate) fn lost_in(&self, image: &Image) -> impl Iterator<Item = BlockRange> {
        image.lost_in(self.blocks.start * BLOCK_BYTES, &self.data)
    }

    /// Gives `block` the contents `data`, if this has data for it.
    pub fn replace(&mut self, block: u64, data: &[u8]) {
        if self.blocks.contains(block) && !self.data.is_empty() {
            let (mut all, bytes) = (
                self.data.to_vec(),
                BlockRange::single(block).to_bytes(u64::MAX),
            );
            all[within(&bytes, self.blocks.start * BLOCK_BYTES)].copy_from_slice(data);
            self.data = all.into();
        }
    }

    /// Cuts this into parts with at most `bytes_max` of data, or one block.
    pub fn split(self, bytes_max: u64) -> impl Iterator<Item = Self> {
        let Self { blocks: all, data } = self;
        let blocks_max = if data.is_empty() {
            all.len()
        } else {
            bytes_max / BLOCK_BYTES
        };
        all.pieces(blocks_max.max(1)).map(move |blocks| Self {
            blocks,
            data: match data.is_empty() {
                true => Bytes::new(),
                false => data.slice(within(&blocks.to_bytes(u64::MAX), all.start * BLOCK_BYTES)),
            },
        })
    }
}

/// One reading of an instant's differences. Every method blocks.
#[derive(Debug)]
pub struct Differences {
    view: Arc<FrozenView>,
    /// The entries that have yet to be read. A full drive must get the space of a layer that it gives up at once.
    layers: VecDeque<(Weak<Layer>, Range<u32>)>,
    /// Further blocks that are wanted, of which those before `next_extra` have come.
    extra: Arc<BlockBitmap>,
    next_extra: u64,
    done: BlockBitmap,
    has_met_damage: bool,
    /// The checksums of the damaged blocks among those that were read last.
    damaged_sums: BTreeMap<u64, u32>,
    /// See [`History::punch_count`].
    punch_count: u64,
}

impl History {
    /// Returns the layers from that of `holder` to just before that of the later `anchor`, or else to the end.
    fn layers_between(
        &self,
        holder: Holder,
        anchor: Option<Holder>,
    ) -> io::Result<Vec<Arc<Layer>>> {
        let links = &self.shown.lock().links;
        let place = |holder| links.iter().position(|it| it.holders.contains(&holder));
        let between = place(holder).zip(anchor.map_or(Some(links.len()), place));
        let between = between.and_then(|(first, end)| links.get(first..end));
        let between = between.ok_or(VolumeError::InstantGivenUp)?;
        Ok(between.iter().map(|it| Arc::clone(&it.layer)).collect())
    }

    /// Returns how much data those layers have. This never waits for I/O.
    pub(crate) fn bytes_between(&self, holder: Holder, anchor: Option<Holder>) -> io::Result<u64> {
        let layers = self.layers_between(holder, anchor)?;
        Ok(layers.iter().map(|it| it.data_bytes()).sum())
    }
}

impl Differences {
    /// Begins to read what `view`, which is of the instant of `holder`, has in the `extra` blocks, and wherever it may differ
    /// from `anchor` or else from the image as it is now. The blocks that are `done` are left out.
    pub(crate) fn new(
        view: Arc<FrozenView>,
        holder: Holder,
        anchor: Option<Holder>,
        extra: Arc<BlockBitmap>,
        done: BlockBitmap,
    ) -> io::Result<Self> {
        let punch_count = view.image().history().punch_count();
        let layers = view.image().history().layers_between(holder, anchor)?;
        let whole = |layer| (Arc::downgrade(layer), 0..Layer::length(layer));
        Ok(Self {
            layers: layers.iter().map(whole).collect(),
            view,
            extra,
            next_extra: 0,
            done,
            has_met_damage: false,
            damaged_sums: BTreeMap::new(),
            punch_count,
        })
    }

    /// Returns how many blocks have come, with those that were left out.
    pub fn count(&self) -> u64 {
        self.done.set_bytes() / BLOCK_BYTES
    }

    /// Whether a damaged block has had to come as the marks of lost sectors.
    pub(crate) fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    /// Returns the blocks that have come as marks among the `runs` that were read last, each with its checksum if that is known.
    pub fn lost_in(&self, runs: &[OldRun]) -> Vec<(u64, Option<u32>)> {
        let lost = BlockSet::from_iter(runs.iter().flat_map(|it| it.lost_in(self.view.image())));
        let blocks = lost.iter().flat_map(BlockRange::numbers);
        Vec::from_iter(blocks.map(|it| (it, self.damaged_sums.get(&it).copied())))
    }

    /// Reads about `bytes_max` more, of which none may be new. Returns `None` at the end. Nothing may be read after an error.
    pub fn read(&mut self, bytes_max: u64) -> io::Result<Option<Vec<OldRun>>> {
        let blocks_max = (bytes_max / BLOCK_BYTES).max(1);
        self.damaged_sums.clear();
        let runs = match self.layers.pop_front() {
            Some((weak, rest)) => {
                let layer = weak.upgrade().ok_or(VolumeError::InstantGivenUp)?;
                let step = u32::try_from(blocks_max).unwrap_or(u32::MAX);
                let end = rest.end.min(rest.start.saturating_add(step));
                if end < rest.end {
                    self.layers.push_front((weak, end..rest.end));
                }
                Some(self.read_layer(&layer, rest.start..end)?)
            }
            None => self.read_extra(blocks_max)?,
        };
        self.view.check().map_err(io::Error::other).map(|()| runs)
    }

    /// Returns the parts of `blocks` that have yet to come, and counts them as done.
    fn claim(&self, blocks: BlockRange) -> Vec<BlockRange> {
        let blocks = blocks.overlap(BlockRange::new(0, block_count(self.view.size_bytes())));
        blocks.map_or(Vec::new(), |it| claim(&self.done, it))
    }

    fn read_layer(&mut self, layer: &Layer, numbers: Range<u32>) -> io::Result<Vec<OldRun>> {
        // Each read has its offset in the file, and the number and the checksum of each of its blocks.
        let (mut runs, mut reads) = (Vec::new(), Vec::<(u64, Vec<(u64, u32)>)>::new());
        for (entry, number) in layer.entries(numbers.clone())?.into_iter().zip(numbers) {
            for blocks in self.claim(entry.saved.blocks()) {
                let (place, data) = (layer.place_of(number), Bytes::new());
                match (entry.saved, reads.last_mut()) {
                    (Saved::Zeroes(_), _) => runs.push(OldRun { blocks, data }),
                    (Saved::Data { block, sum }, Some((at, all)))
                        if *at + all.len() as u64 * BLOCK_BYTES == place =>
                    {
                        all.push((block, sum))
                    }
                    (Saved::Data { block, sum }, _) => reads.push((place, vec![(block, sum)])),
                }
            }
        }
        let read = async |(at, all): &(u64, Vec<_>)| {
            let bytes = all.len() as u64 * BLOCK_BYTES;
            match layer.submit_read(*at..at + bytes).await {
                Err(error) if is_media_error(&error) => Ok(None),
                read => read.map(|it| Some(it.freeze())),
            }
        };
        let found = stream::iter(&reads)
            .map(read)
            .buffered(HEADS_AT_ONCE as usize);
        for ((at, all), data) in reads.iter().zip(block_on(found.try_collect::<Vec<_>>())?) {
            let data = data.map_or_else(|| read_around(layer, *at, all.len()), Ok)?;
            for ((block, sum), at) in all.iter().zip((0..).step_by(in_memory(BLOCK_BYTES))) {
                let mut data = data.slice(at..at + in_memory(BLOCK_BYTES));
                if sum_of(&data) != *sum {
                    // A merge may have moved the block to a layer that has been read already.
                    if self.view.image().history().punch_count() != self.punch_count {
                        return Err(VolumeError::InstantGivenUp.into());
                    }
                    self.has_met_damage = true;
                    self.damaged_sums.insert(*block, *sum);
                    data = self.view.image().marks_for(*block)?;
                }
                let blocks = BlockRange::single(*block);
                runs.push(OldRun { blocks, data });
            }
        }
        Ok(runs)
    }

    fn read_extra(&mut self, blocks_max: u64) -> io::Result<Option<Vec<OldRun>>> {
        let (mut runs, mut wanted, mut left) = (Vec::new(), Vec::new(), blocks_max);
        let end = (self.extra.whole_disk().end).min(block_count(self.view.size_bytes()));
        while left > 0
            && let Some(run) = self.extra.next_run(BlockRange::new(self.next_extra, end))
        {
            if let Some(hole) = self.hole_at_start(run)? {
                (self.next_extra, left) = (hole.end, left - 1);
                let data = Bytes::new();
                runs.extend((self.claim(hole).into_iter()).map(|blocks| OldRun {
                    blocks,
                    data: data.clone(),
                }));
                continue;
            }
            self.next_extra = run.end.min(run.start + left);
            left -= self.next_extra - run.start;
            wanted.extend(self.claim(BlockRange::new(run.start, self.next_extra)));
        }
        let pieces = Vec::from_iter(wanted.iter().map(|it| it.to_bytes(self.view.size_bytes())));
        let found = (self.view.read_all_with_marks(&pieces)).map_err(io::Error::other)?;
        for (blocks, data) in wanted.into_iter().zip(found) {
            add_sparsely(&mut runs, blocks.start, &padded(data.into()));
        }
        Ok((left < blocks_max).then_some(runs))
    }

    /// Returns the first of `blocks` if they are a hole in the image, and have been since the instant.
    fn hole_at_start(&self, blocks: BlockRange) -> io::Result<Option<BlockRange>> {
        if blocks.len() < HOLE_BLOCKS_MIN {
            return Ok(None);
        }
        // The image comes first, because a block is saved before it changes.
        let bytes = blocks.to_bytes(self.view.size_bytes());
        let data = self.view.image().data_in(bytes).next().transpose()?;
        let Some(hole) = blocks.before(data.map_or(blocks.end, |it| it.start / BLOCK_BYTES)) else {
            return Ok(None);
        };
        let saved = self
            .view
            .first_old_data_in(&hole.to_bytes(self.view.size_bytes()))?;
        Ok(hole.before(saved.map_or(hole.end, |it| it.start / BLOCK_BYTES)))
    }
}

/// Adds `data`, which has whole blocks from `first` on, with no data for its zeroes.
fn add_sparsely(runs: &mut Vec<OldRun>, mut first: u64, data: &Bytes) {
    let is_zero = |block: &[u8]| block.as_chunks().0.iter().all(|word| *word == [0; 16]);
    let (zeroes, start) = (
        Vec::from_iter(data.chunks(in_memory(BLOCK_BYTES)).map(is_zero)),
        first * BLOCK_BYTES,
    );
    for alike in zeroes.chunk_by(|one, other| one == other) {
        let blocks = BlockRange::new(first, first + alike.len() as u64);
        let data = match alike[0] {
            true => Bytes::new(),
            false => data.slice(within(&blocks.to_bytes(u64::MAX), start)),
        };
        runs.push(OldRun { blocks, data });
        first = blocks.end;
    }
}

impl FrozenView {
    /// Returns the whole `block` for a copy that has lost it, unless it lacks the checksum `sum` that a layer there has for it.
    pub(crate) fn lend(&self, block: u64, sum: Option<u32>) -> Option<Vec<u8>> {
        (block < block_count(self.size_bytes())).then_some(())?;
        let data = self.read(BlockRange::single(block).to_bytes(self.size_bytes()));
        let data = padded(data.ok()?.into());
        sum.is_none_or(|it| it == sum_of(&data))
            .then(|| data.into())
    }
}

/// Sets `blocks` in `done`, and returns the parts that it lacked.
pub(super) fn claim(done: &BlockBitmap, blocks: BlockRange) -> Vec<BlockRange> {
    let (mut new, mut rest) = (Vec::new(), blocks);
    while !rest.is_empty() {
        let present = done.next_run(rest);
        new.extend(rest.before(present.map_or(rest.end, |it| it.start)));
        rest.start = present.map_or(rest.end, |it| it.end);
    }
    done.set(blocks);
    new
}

/// Reads `count` blocks of `layer` one by one, with zeroes for bad sectors.
fn read_around(layer: &Layer, offset: u64, count: usize) -> io::Result<Bytes> {
    let mut data = vec![0; count * in_memory(BLOCK_BYTES)];
    read_each_block(&layer.file, &mut data, offset).map(|_| data.into())
}
