//! Tells a reader where the old blocks of its instant are. It is built from the layers' heads as the reader needs it, so no
//! write ever waits for it, and an instant that nobody reads has none.
//!
//! Invariant: a block's place is in the earliest layer that has the block. Suppose that block 7 is found in layer 5, and layer 5
//! is later merged into layer 4. The next read sees the new entries of layer 4, and the place moves there.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::layer::{HEADS_AT_ONCE, Layer, Saved, sum_of};
use crate::storage::{Directory, File, Mismatch, block_on, expect_room, is_out_of_space};
use crate::units::{
    BLOCK_BYTES, BlockBitmap, BlockRange, ByteRange, block_count, in_memory, overlap, within,
};

const PLACE_BYTES: u64 = 16;
/// The number in the place of a block that was zeroes.
const ZEROES: u32 = u32::MAX;

/// Where one old block is.
#[derive(Clone, Copy, Debug)]
struct Place {
    serial: u32,
    number: u32,
    sum: u32,
}

impl Place {
    fn check(self, block: u64) -> u32 {
        let fields = [
            block,
            self.serial.into(),
            self.number.into(),
            self.sum.into(),
        ];
        crc(fields.map(u64::to_le_bytes).as_flattened())
    }
}

/// The places of one reader's old blocks. Every method blocks.
#[derive(Debug)]
pub(super) struct Index {
    directory: Arc<dyn Directory>,
    pub present: BlockBitmap,
    /// How many entries of each layer have been seen, by its serial number.
    seen: BTreeMap<u32, u32>,
    /// The first places, which are all that most readers need.
    places: BTreeMap<u64, Place>,
    /// The others are in a sparse file with no name, so they take no memory of this process.
    table: Option<Arc<dyn File>>,
}

/// Old blocks that follow each other, both in the disk and in a layer.
#[derive(Debug)]
pub(super) struct Run {
    first: u64,
    /// There is nothing if they were zeroes.
    source: Option<(Arc<Layer>, u64)>,
    sums: Vec<u32>,
}

impl Index {
    pub(super) fn new(directory: &Arc<dyn Directory>, size_bytes: u64) -> Self {
        Self {
            directory: Arc::clone(directory),
            present: BlockBitmap::new(block_count(size_bytes)),
            seen: BTreeMap::new(),
            places: BTreeMap::new(),
            table: None,
        }
    }

    /// Estimates the memory that this uses. The nodes of a tree are about half full.
    pub(super) fn memory_bytes(&self) -> u64 {
        self.present.memory_bytes() + (2 * self.places.len() * size_of::<(u64, Place)>()) as u64
    }

    /// Adds the entries that `layers` have gained. They are the reader's own and all later ones, in order.
    pub(super) fn catch_up(&mut self, layers: &[Arc<Layer>]) -> io::Result<()> {
        let order = order_of(layers);
        self.seen.retain(|serial, _| order.contains_key(serial));
        for (index, layer) in layers.iter().enumerate() {
            let is_displaced = |old: Place| order.get(&old.serial).is_none_or(|it| *it > index);
            let (serial, seen) = (layer.serial, self.seen.get(&layer.serial).copied());
            for step in layer.steps(seen.unwrap_or(0)..layer.length()) {
                let mut new = BTreeMap::new();
                for (entry, number) in layer.entries(step.clone())?.into_iter().zip(step.clone()) {
                    let place = match entry.saved {
                        Saved::Data { sum, .. } => Place {
                            serial,
                            number,
                            sum,
                        },
                        Saved::Zeroes(_) => Place {
                            serial,
                            number: ZEROES,
                            sum: 0,
                        },
                    };
                    let blocks = entry.saved.blocks().overlap(self.present.whole_disk());
                    for block in blocks.into_iter().flat_map(BlockRange::numbers) {
                        if !self.present.contains(block)
                            || is_displaced(self.get(BlockRange::single(block))?[0])
                        {
                            new.entry(block).or_insert(place);
                        }
                    }
                }
                self.insert(&new)?;
                self.seen.insert(serial, step.end);
            }
        }
        Ok(())
    }

    fn insert(&mut self, new: &BTreeMap<u64, Place>) -> io::Result<()> {
        // By default these take half a megabyte.
        let places_max = in_memory(self.directory.limits().fold_bytes / 512);
        let mut runs = Vec::<(u64, Vec<u8>)>::new();
        for (block, place) in new {
            if self.places.contains_key(block)
                || (self.table.is_none() && self.places.len() < places_max)
            {
                self.places.insert(*block, *place);
                continue;
            }
            let offset = block * PLACE_BYTES;
            if runs
                .last()
                .is_none_or(|(at, bytes)| at + bytes.len() as u64 != offset)
            {
                runs.push((offset, Vec::new()));
            }
            let (_, bytes) = runs.last_mut().expect("a run has been begun");
            let fields = [place.serial, place.number, place.sum, place.check(*block)];
            fields.into_iter().for_each(|it| bytes.put_u32_le(it));
        }
        match self.store(&runs) {
            // A full drive must not keep a snapshot from being read.
            Err(error) if is_out_of_space(&error) => self.places.extend(new),
            stored => stored?,
        }
        (new.keys()).for_each(|block| self.present.set(BlockRange::single(*block)));
        Ok(())
    }

    fn store(&mut self, runs: &[(u64, Vec<u8>)]) -> io::Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        expect_room(&*self.directory, runs.len() as u64 * BLOCK_BYTES)?;
        let table = match self.table.take() {
            Some(table) => table,
            None => super::nameless_file(&*self.directory)?,
        };
        let table = self.table.insert(table);
        (runs.iter()).try_for_each(|(offset, bytes)| table.write_at(&[bytes], *offset))
    }

    /// Returns the places of `blocks`, which must be present.
    fn get(&self, blocks: BlockRange) -> io::Result<Vec<Place>> {
        let mut stored = vec![0; in_memory(blocks.len() * PLACE_BYTES)];
        if let Some(table) = &self.table {
            table.read_at(&mut stored, blocks.start * PLACE_BYTES)?;
        }
        let place = |(block, mut bytes): (u64, &[u8])| {
            let [serial, number, sum, check] = [(); 4].map(|()| bytes.get_u32_le());
            let stored = Some(Place {
                serial,
                number,
                sum,
            })
            .filter(|it| it.check(block) == check);
            (self.places.get(&block).copied().or(stored)).ok_or_else(|| io::Error::other(Mismatch))
        };
        (blocks
            .numbers()
            .zip(stored.chunks(in_memory(PLACE_BYTES)))
            .map(place))
        .collect()
    }

    /// Returns where the old blocks among `blocks` are in `layers`, with which this has just caught up.
    pub(super) fn locate(&self, layers: &[Arc<Layer>], blocks: BlockRange) -> io::Result<Vec<Run>> {
        let (mut runs, order) = (Vec::<Run>::new(), order_of(layers));
        for present in self.present.runs(blocks) {
            for (block, place) in present.numbers().zip(self.get(present)?) {
                let layer = &layers[*order
                    .get(&place.serial)
                    .ok_or_else(|| io::Error::other(Mismatch))?];
                let source = (place.number != ZEROES)
                    .then(|| (Arc::clone(layer), layer.place_of(place.number)));
                match runs
                    .last_mut()
                    .filter(|run| run.is_followed_by(block, source.as_ref()))
                {
                    Some(run) => run.sums.push(place.sum),
                    None => runs.push(Run {
                        first: block,
                        source,
                        sums: vec![place.sum],
                    }),
                }
            }
        }
        Ok(runs)
    }
}

/// Returns the index of each of `layers` by its serial number.
fn order_of(layers: &[Arc<Layer>]) -> BTreeMap<u32, usize> {
    layers.iter().map(|it| it.serial).zip(0..).collect()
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
