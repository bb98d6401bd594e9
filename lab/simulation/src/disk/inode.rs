//! One file: what reads see, what the device holds, and the changes between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_bitmap::RangeSet;
use tidewater_device::SECTOR_BYTES;
use tidewater_volume::{BLOCK_BYTES, BlockRange, ByteRange};

use super::index;

type Sector = Arc<[u8; 512]>;

const BLOCK_SECTORS: u64 = BLOCK_BYTES / SECTOR_BYTES;

#[derive(Clone, Debug, Default)]
struct Content {
    sectors: BTreeMap<u64, Sector>,
    length: u64,
    sync_counter: u64,
    /// Stands for the time of the last write.
    modified: i64,
}

#[derive(Clone, Debug)]
enum Change {
    /// Replaces the sector with this number. `None` makes it a hole.
    Sector(u64, Option<Sector>),
    Length(u64),
    SyncCounter(u64),
}

/// A file's content in the page cache and on the device.
#[derive(Clone, Debug, Default)]
pub(super) struct Inode {
    cached: Content,
    durable: Content,
    unsynced: Vec<Change>,
    /// The blocks that were allocated on request. They look like holes until they are written.
    preallocated: RangeSet,
    /// The blocks that cannot be read until they have been written whole.
    pub unreadable: BTreeSet<u64>,
    /// The blocks that cannot be written until they have been punched, and so get another place.
    pub unwritable: BTreeSet<u64>,
    /// Whether no block can be written, wherever it is put.
    pub refuses_all_writes: bool,
}

impl Content {
    fn apply(&mut self, change: &Change) {
        match change {
            Change::Sector(number, Some(sector)) => {
                self.sectors.insert(*number, Arc::clone(sector));
            }
            Change::Sector(number, None) => {
                self.sectors.remove(number);
            }
            Change::Length(length) if *length < self.length => self.cut_to(*length),
            Change::Length(length) => self.length = *length,
            Change::SyncCounter(value) => self.sync_counter = *value,
        }
    }

    fn cut_to(&mut self, length: u64) {
        self.length = length;
        self.sectors.split_off(&length.div_ceil(SECTOR_BYTES));
        if let Some(last) = self.sectors.get_mut(&(length / SECTOR_BYTES)) {
            Arc::make_mut(last)[index(length % SECTOR_BYTES)..].fill(0);
        }
    }
}

/// Returns each sector that `length` bytes at `offset` touch: its number, the range within the
/// sector, and the matching range within the bytes.
fn sectors(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(move |number| {
        let start = number * SECTOR_BYTES;
        let from = start.max(offset);
        let to = end.min(start + SECTOR_BYTES);
        (
            number,
            index(from - start)..index(to - start),
            index(from - offset)..index(to - offset),
        )
    })
}

impl Inode {
    pub(super) fn length(&self) -> u64 {
        self.cached.length
    }

    pub(super) fn modified(&self) -> i64 {
        self.cached.modified
    }

    pub(super) fn allocated_bytes(&self) -> u64 {
        let mut blocks: Vec<_> = self
            .cached
            .sectors
            .keys()
            .map(|sector| sector / BLOCK_SECTORS)
            .collect();
        blocks.dedup();
        let mut allocated = self.preallocated.clone();
        allocated.extend(blocks.into_iter().map(|block| block..block + 1));
        allocated.count() * BLOCK_BYTES
    }

    /// Returns how much free space a write to `bytes` would take.
    pub(super) fn unallocated_bytes(&self, bytes: ByteRange) -> u64 {
        let is_allocated = |block: u64| {
            let sectors = block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS;
            self.cached.sectors.range(sectors).next().is_some()
                || self
                    .preallocated
                    .overlapping(block..block + 1)
                    .next()
                    .is_some()
        };
        BlockRange::covering(bytes)
            .numbers()
            .filter(|block| !is_allocated(*block))
            .count() as u64
            * BLOCK_BYTES
    }

    pub(super) fn allocate(&mut self, bytes: ByteRange) {
        self.preallocated
            .insert(BlockRange::covering(bytes).numbers());
    }

    pub(super) fn read(&self, buffer: &mut [u8], offset: u64) {
        for (number, in_sector, in_buffer) in sectors(offset, buffer.len()) {
            match self.cached.sectors.get(&number) {
                Some(sector) => buffer[in_buffer].copy_from_slice(&sector[in_sector]),
                None => buffer[in_buffer].fill(0),
            }
        }
    }

    /// Returns the blocks that hold data.
    pub(super) fn blocks(&self) -> BTreeSet<u64> {
        BTreeSet::from_iter((self.cached.sectors.keys()).map(|sector| sector / BLOCK_SECTORS))
    }

    pub(super) fn refuses_read(&self, bytes: ByteRange) -> bool {
        let blocks = BlockRange::covering(bytes);
        self.unreadable.iter().any(|block| blocks.contains(*block))
    }

    /// A write to a part of a block has to read the rest.
    pub(super) fn refuses_write(&self, bytes: ByteRange) -> bool {
        let (blocks, whole) = (BlockRange::covering(bytes.clone()), self.whole_in(bytes));
        let partial = self.unreadable.iter().filter(|it| !whole.contains(it));
        self.refuses_all_writes
            || (partial.chain(&self.unwritable)).any(|block| blocks.contains(*block))
    }

    /// Returns the blocks of which the file has nothing outside `bytes`.
    fn whole_in(&self, bytes: ByteRange) -> Range<u64> {
        let end = match bytes.end >= self.length() {
            true => bytes.end.div_ceil(BLOCK_BYTES),
            false => bytes.end / BLOCK_BYTES,
        };
        bytes.start.div_ceil(BLOCK_BYTES)..end
    }

    /// Makes a block read as zeroes, both on the device and in the page cache. The length stays.
    pub(super) fn erase(&mut self, block: u64) {
        for number in block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS {
            if self.cached.sectors.contains_key(&number) {
                self.change(Change::Sector(number, Some(Arc::new([0; 512]))));
            }
        }
        self.sync();
    }

    pub(super) fn write(&mut self, data: &[u8], offset: u64) {
        if data.is_empty() {
            return;
        }
        let whole = self.whole_in(offset..offset + data.len() as u64);
        self.unreadable.retain(|block| !whole.contains(block));
        if offset + data.len() as u64 > self.length() {
            self.set_length(offset + data.len() as u64);
        }
        for (number, in_sector, in_data) in sectors(offset, data.len()) {
            let mut sector = self
                .cached
                .sectors
                .get(&number)
                .map_or([0; 512], |old| **old);
            sector[in_sector].copy_from_slice(&data[in_data]);
            self.change(Change::Sector(number, Some(Arc::new(sector))));
        }
    }

    /// As on a real file system, only whole blocks become holes.
    pub(super) fn punch(&mut self, bytes: ByteRange) {
        let whole = self.whole_in(bytes.clone());
        self.unreadable.retain(|block| !whole.contains(block));
        self.unwritable.retain(|block| !whole.contains(block));
        self.preallocated
            .remove(bytes.start.div_ceil(BLOCK_BYTES)..bytes.end / BLOCK_BYTES);
        let numbers = bytes.start / SECTOR_BYTES..bytes.end / SECTOR_BYTES;
        let present: Vec<u64> = self
            .cached
            .sectors
            .range(numbers)
            .map(|(number, _)| *number)
            .collect();
        for number in present {
            let block = number / BLOCK_SECTORS * BLOCK_BYTES;
            let is_whole = bytes.start <= block && block + BLOCK_BYTES <= bytes.end;
            self.change(Change::Sector(
                number,
                (!is_whole).then(|| Arc::new([0; 512])),
            ));
        }
    }

    pub(super) fn set_length(&mut self, length: u64) {
        if length < self.length() {
            self.unreadable.split_off(&length.div_ceil(BLOCK_BYTES));
            self.preallocated
                .remove(length.div_ceil(BLOCK_BYTES)..u64::MAX);
        }
        self.change(Change::Length(length));
    }

    pub(super) fn seek_data(&self, offset: u64) -> Option<u64> {
        let mut later = self
            .cached
            .sectors
            .range(offset / BLOCK_BYTES * BLOCK_SECTORS..);
        let block = later.next()?.0 / BLOCK_SECTORS;
        Some(offset.max(block * BLOCK_BYTES)).filter(|data| *data < self.length())
    }

    pub(super) fn seek_hole(&self, mut offset: u64) -> u64 {
        while self.seek_data(offset) == Some(offset) {
            offset = self.length().min((offset / BLOCK_BYTES + 1) * BLOCK_BYTES);
        }
        offset
    }

    pub(super) fn sync_counter(&self) -> u64 {
        self.cached.sync_counter
    }

    pub(super) fn set_sync_counter(&mut self, value: u64) {
        self.change(Change::SyncCounter(value));
    }

    /// Like [`Inode::sync`], and also makes the time of the last write durable.
    pub(super) fn sync_with_attributes(&mut self) {
        self.sync();
        self.durable.modified = self.cached.modified;
    }

    /// Makes every change durable except those of the sync counter, as `fdatasync` may.
    pub(super) fn sync_data(&mut self) {
        self.unsynced
            .extract_if(.., |change| !matches!(change, Change::SyncCounter(_)))
            .for_each(|change| self.durable.apply(&change));
    }

    /// Makes only the length and the sectors of `bytes` durable, as a write that the drive is told to force through does.
    pub(super) fn sync_bytes(&mut self, bytes: Range<u64>) {
        let sectors = bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES);
        // A later cut must not overtake the writes that it undoes.
        let mut length = self.durable.length;
        let is_cut = |change: &Change| match *change {
            Change::Length(new) => new < std::mem::replace(&mut length, new),
            _ => false,
        };
        if self.unsynced.iter().any(is_cut) {
            return self.sync_data();
        }
        let is_forced = |change: &mut Change| match change {
            Change::Sector(number, _) => sectors.contains(number),
            Change::Length(_) => true,
            Change::SyncCounter(_) => false,
        };
        (self.unsynced.extract_if(.., is_forced)).for_each(|change| self.durable.apply(&change));
    }

    pub(super) fn sync(&mut self) {
        self.unsynced
            .drain(..)
            .for_each(|change| self.durable.apply(&change));
    }

    /// Makes only some of the changes durable. As on Linux, the others stay in the page cache, look
    /// clean, and are never written again.
    pub(super) fn fail_sync(&mut self) {
        self.unsynced
            .retain(|change| matches!(change, Change::Length(_)) || fastrand::bool());
        self.sync();
    }

    /// Undoes any of the unsynced writes, and returns whether there were some.
    pub(super) fn drop_sectors(&mut self) -> bool {
        let count = self.unsynced.len();
        self.unsynced
            .retain(|change| !matches!(change, Change::Sector(..)) || fastrand::bool());
        let has_dropped = self.unsynced.len() < count;
        if has_dropped {
            self.evict();
        }
        has_dropped
    }

    /// Drops the clean pages from the page cache, including those that a failed sync never wrote.
    pub(super) fn evict(&mut self) {
        self.cached = Content {
            modified: self.cached.modified,
            ..self.durable.clone()
        };
        self.unsynced
            .iter()
            .for_each(|change| self.cached.apply(change));
    }

    pub(super) fn lose_power(&mut self) {
        super::keep_any(&mut self.unsynced);
        self.cached.modified = self.durable.modified;
        self.sync();
        self.durable.cut_to(self.durable.length);
        self.preallocated
            .remove(self.durable.length.div_ceil(BLOCK_BYTES)..u64::MAX);
        self.evict();
    }

    /// Flips bits of one byte, both on the device and in the page cache.
    pub(super) fn damage(&mut self, offset: u64) {
        let mut byte = [0];
        self.read(&mut byte, offset);
        self.write(&[byte[0] ^ fastrand::u8(1..)], offset);
        self.sync();
    }

    /// Like [`Inode::damage`], but the file keeps its time of last write.
    pub(super) fn rot(&mut self, offset: u64) {
        let modified = self.modified();
        self.damage(offset);
        (self.cached.modified, self.durable.modified) = (modified, modified);
    }

    fn change(&mut self, change: Change) {
        self.cached.apply(&change);
        self.cached.modified += i64::from(matches!(change, Change::Sector(..)));
        self.unsynced.push(change);
    }
}
