//! Finds and reads the old blocks of one instant.
//!
//! Invariant: a block comes from the earliest layer that has it. Suppose that block 7 is in layer 5, which is then merged into
//! layer 4. Each lookup asks the layers anew and in order, so the next one finds the block in layer 4.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::index::Index;
use super::layer::{HEADS_AT_ONCE, Layer, Saved, sum_of};
use super::places::Place;
use crate::storage::{Directory, Mismatch, block_on};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, ByteRange, in_memory, overlap, within};

/// A search that may end early first looks at this many blocks, and then at twice as many each time.
const WINDOW_BLOCKS: u64 = 256;

/// An instant's own layer and all later ones, each with its index. Every method blocks.
#[derive(Debug)]
pub(super) struct Lookup(Vec<(Arc<Layer>, Arc<Mutex<Index>>)>);

/// Old blocks that follow each other, both in the disk and in a layer.
#[derive(Debug)]
pub(super) struct Run {
    first: u64,
    /// There is nothing if they were zeroes.
    source: Option<(Arc<Layer>, u64)>,
    sums: Vec<u32>,
}

impl Lookup {
    /// This does no I/O.
    pub(super) fn new(directory: &Arc<dyn Directory>, layers: Vec<Arc<Layer>>) -> Self {
        let with_index = |layer: Arc<Layer>| {
            let index = layer.index(directory);
            (layer, index)
        };
        Self(layers.into_iter().map(with_index).collect())
    }

    /// Returns the indexes, which last for as long as some reader keeps them.
    pub(super) fn indexes(&self) -> Vec<Arc<Mutex<Index>>> {
        self.0.iter().map(|(_, index)| Arc::clone(index)).collect()
    }

    /// Returns the old blocks among a first part of `blocks`, and that part's end. The part grows until the result `is_enough`.
    pub(super) fn saved_until(
        &self,
        blocks: BlockRange,
        is_enough: impl Fn(&BlockSet, u64) -> bool,
    ) -> io::Result<(BlockSet, u64)> {
        let (mut saved, mut end) = (BlockSet::default(), blocks.start);
        while end < blocks.end && !is_enough(&saved, end) {
            let length = (end - blocks.start).max(WINDOW_BLOCKS);
            let window = BlockRange::new(end, blocks.end.min(end + length));
            for (layer, index) in &self.0 {
                let places = index.lock().find(layer, window)?;
                (places
                    .iter()
                    .filter_map(|it| it.saved.blocks().overlap(window)))
                .for_each(|it| saved.insert(it));
            }
            end = window.end;
        }
        Ok((saved, end))
    }

    /// Returns where the old blocks among `blocks` are.
    pub(super) fn locate(&self, blocks: BlockRange) -> io::Result<Vec<Run>> {
        let mut found = vec![None::<(&Arc<Layer>, Place)>; in_memory(blocks.len())];
        let mut left = found.len();
        for (layer, index) in &self.0 {
            if left == 0 {
                // A backup whose later layer has lost entries had better fail at its first read.
                index.lock().catch_up(layer, layer.length())?;
                continue;
            }
            let mut places = index.lock().find(layer, blocks)?;
            places.sort_unstable_by_key(|it| it.number);
            for place in places {
                let shared = place.saved.blocks().overlap(blocks).unwrap_or_default();
                for block in shared.numbers() {
                    let slot = &mut found[in_memory(block - blocks.start)];
                    left -= usize::from(slot.is_none());
                    slot.get_or_insert((layer, place));
                }
            }
        }
        let mut runs = Vec::<Run>::new();
        for (first, found) in blocks.numbers().zip(found) {
            let Some((layer, Place { saved, number })) = found else {
                continue;
            };
            let (source, sum) = match saved {
                Saved::Data { sum, .. } => (Some((Arc::clone(layer), layer.place_of(number))), sum),
                Saved::Zeroes(_) => (None, 0),
            };
            match (runs.last_mut()).filter(|run| run.is_followed_by(first, source.as_ref())) {
                Some(run) => run.sums.push(sum),
                None => runs.push(Run {
                    first,
                    source,
                    sums: vec![sum],
                }),
            }
        }
        Ok(runs)
    }
}

impl Run {
    fn len_bytes(&self) -> u64 {
        self.sums.len() as u64 * BLOCK_BYTES
    }

    fn is_followed_by(&self, block: u64, source: Option<&(Arc<Layer>, u64)>) -> bool {
        let end = (self.source.as_ref()).map(|(layer, at)| (layer.serial, at + self.len_bytes()));
        block == self.first + self.sums.len() as u64
            && end == source.map(|(layer, at)| (layer.serial, *at))
    }
}

/// Puts `runs` over `buffer`, which holds `bytes` of the image. A damaged block fails as a bad sector does. It blocks.
pub(super) fn overlay(runs: &[Run], buffer: &mut [u8], bytes: &ByteRange) -> io::Result<()> {
    let read = async |run: &Run| match &run.source {
        Some((layer, at)) => layer.submit_read(*at..at + run.len_bytes()).await.map(Some),
        None => Ok(None),
    };
    let all = stream::iter(runs)
        .map(read)
        .buffered(HEADS_AT_ONCE as usize);
    for (run, data) in runs.iter().zip(block_on(all.try_collect::<Vec<_>>())?) {
        let start = run.first * BLOCK_BYTES;
        let shared =
            overlap(&(start..start + run.len_bytes()), bytes).unwrap_or(bytes.start..bytes.start);
        let target = &mut buffer[within(&shared, bytes.start)];
        match data {
            None => target.fill(0),
            Some(data)
                if (data.chunks(in_memory(BLOCK_BYTES)).map(sum_of))
                    .eq(run.sums.iter().copied()) =>
            {
                target.copy_from_slice(&data[within(&shared, start)]);
            }
            Some(_) => return Err(io::Error::other(Mismatch)),
        }
    }
    Ok(())
}
