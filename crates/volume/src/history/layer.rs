//! The file of one layer, which holds what some blocks of the disk were at one instant.
//!
//! ```text
//! file:    segment | segment | ...
//! segment: head | one block for each entry of the head | head again
//! entry:   block: 40 bits | count: 22 bits | has data: 1 bit | begins a batch: 1 bit | crc of the data: u32 | crc: u32
//! ```
//!
//! Invariant: an entry that counts never changes, nor does its data before a [merge](super::merging) has hidden it. Suppose that a guest overwrites block 7 and fills a hole at block 9. Entry 0
//! then names block 7, whose old data is the segment's first block. Entry 1 says that block 9 was zeroes, and its place stays
//! a hole. The next batch writes the head again with more entries, and a torn write of that leaves the first two as they were.
//!
//! An entry's checksum includes its number and the layer's salt. Each head is there twice, so one bad sector costs no entry.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tidewater_device::Buffer;

use super::index::Index;
use crate::error::Corruption;
use crate::storage::{
    Completion, Directory, File, Limits, Operation, block_on, is_media_error, zeroes,
};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory};

const ENTRY_BYTES: usize = 16;
/// As many entries as fill a head.
pub(super) const SLOTS_MAX: u32 = 256;
/// The longest run of zeroes that one entry can name.
pub(super) const ZEROES_MAX: u64 = (1 << 22) - 1;
/// How many heads are read at once. A drive needs about this many requests.
pub(super) const HEADS_AT_ONCE: u32 = 32;

/// What an entry says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Saved {
    /// The entry's place holds this block, which has this checksum.
    Data { block: u64, sum: u32 },
    /// These blocks were zeroes. Recovery puts an empty range in the place of an entry that a crash has torn.
    Zeroes(BlockRange),
}

impl Saved {
    pub(super) fn blocks(self) -> BlockRange {
        match self {
            Self::Data { block, .. } => BlockRange::single(block),
            Self::Zeroes(blocks) => blocks,
        }
    }
}

/// One entry of a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub saved: Saved,
    /// Whether all earlier entries were durable before this one was written.
    pub begins_batch: bool,
}

/// An open layer. Any number of threads may read it, while one [`Appender`](super::appender::Appender) adds to it.
#[derive(Debug)]
pub(super) struct Layer {
    pub file: Arc<dyn File>,
    /// No other layer of its chain has had this number.
    pub serial: u32,
    /// The disk's size at the layer's instant.
    pub size_bytes: u64,
    /// How many entries a segment has.
    pub slots: u32,
    salt: u64,
    /// How many entries count.
    length: AtomicU32,
    /// About how much old data those have.
    data_bytes: AtomicU64,
    index: Mutex<Weak<Mutex<Index>>>,
}

/// Returns how many entries the segments of a new layer get. Only a simulation's small limits make them fewer than fit.
pub(super) fn slots_within(limits: Limits) -> u32 {
    u32::try_from(limits.fold_bytes / BLOCK_BYTES).map_or(SLOTS_MAX, |it| it.clamp(2, SLOTS_MAX))
}

/// Returns the checksum of a whole block.
pub(super) fn sum_of(block: &[u8]) -> u32 {
    crc(block)
}

impl Layer {
    /// Returns an empty layer in `file`. Its entries have a salt that is made of `salt` and `serial`.
    pub(super) fn new(
        file: Arc<dyn File>,
        salt: u64,
        serial: u32,
        slots: u32,
        size_bytes: u64,
    ) -> Self {
        Self {
            file,
            serial,
            size_bytes,
            slots,
            salt: salt ^ u64::from(serial),
            length: 0.into(),
            data_bytes: 0.into(),
            index: Mutex::default(),
        }
    }

    /// Returns the index that the layer's readers share. This does no I/O.
    pub(super) fn index(&self, directory: &Arc<dyn Directory>) -> Arc<Mutex<Index>> {
        let shared = &mut *self.index.lock();
        shared.upgrade().unwrap_or_else(|| {
            let index = Arc::new(Index::new(directory, self).into());
            *shared = Arc::downgrade(&index);
            index
        })
    }

    pub(super) fn length(&self) -> u32 {
        self.length.load(Ordering::Acquire)
    }

    pub(super) fn data_bytes(&self) -> u64 {
        self.data_bytes.load(Ordering::Relaxed)
    }

    /// Lets readers see the first `length` entries, which have `more_bytes` of data beyond those that they could see.
    pub(super) fn publish(&self, length: u32, more_bytes: u64) {
        self.data_bytes.fetch_add(more_bytes, Ordering::Relaxed);
        self.length.store(length, Ordering::Release);
    }

    /// Follows the punching of entries that an earlier layer hides.
    pub(super) fn note_punched(&self) -> io::Result<()> {
        (self.data_bytes).fetch_min(self.file.allocated_bytes()?, Ordering::Relaxed);
        Ok(())
    }

    pub(super) fn segment_bytes(&self) -> u64 {
        u64::from(self.slots + 2) * BLOCK_BYTES
    }

    /// Returns the offsets of the two heads of `segment`.
    pub(super) fn heads_of(&self, segment: u32) -> [u64; 2] {
        let start = u64::from(segment) * self.segment_bytes();
        [start, start + self.segment_bytes() - BLOCK_BYTES]
    }

    /// Returns the offset of the data of entry `number`.
    pub(super) fn place_of(&self, number: u32) -> u64 {
        self.heads_of(number / self.slots)[0] + u64::from(1 + number % self.slots) * BLOCK_BYTES
    }

    pub(super) fn submit_read(&self, bytes: ByteRange) -> Completion {
        Arc::clone(&self.file).submit(Operation::Read(bytes))
    }

    /// Returns the head of `segment` that has these `entries`.
    pub(super) fn encode_head(&self, segment: u32, entries: &[Entry]) -> Buffer {
        let mut head = zeroes(in_memory(BLOCK_BYTES));
        let mut rest = &mut head[..];
        for (number, entry) in (segment * self.slots..).zip(entries) {
            let (has_data, sum) = match entry.saved {
                Saved::Data { sum, .. } => (true, sum),
                Saved::Zeroes(_) => (false, 0),
            };
            let blocks = entry.saved.blocks();
            let word = blocks.start
                | blocks.len() << 40
                | u64::from(has_data) << 62
                | u64::from(entry.begins_batch) << 63;
            rest.put_u64_le(word);
            rest.put_u32_le(sum);
            rest.put_u32_le(self.check(number, word, sum));
        }
        head
    }

    fn decode(&self, number: u32, mut bytes: &[u8]) -> Option<Entry> {
        let (word, sum, check) = (bytes.get_u64_le(), bytes.get_u32_le(), bytes.get_u32_le());
        let block = word & ((1 << 40) - 1);
        let saved = match word >> 62 & 1 {
            0 => Saved::Zeroes(BlockRange::new(block, block + (word >> 40 & ZEROES_MAX))),
            _ => Saved::Data { block, sum },
        };
        (check == self.check(number, word, sum)).then_some(Entry {
            saved,
            begins_batch: word >> 63 == 1,
        })
    }

    fn check(&self, number: u32, word: u64, sum: u32) -> u32 {
        let fields = [self.salt, word, u64::from(number) << 32 | u64::from(sum)];
        crc(fields.map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the entries with these `numbers`, or `None` for each that neither of its heads has. It blocks.
    pub(super) fn find_entries(&self, numbers: Range<u32>) -> io::Result<Vec<Option<Entry>>> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let segments = numbers.start / self.slots..numbers.end.div_ceil(self.slots);
        let heads = segments.map(|segment| {
            let start = segment * self.slots;
            self.read_head(
                segment,
                numbers.start.max(start)..numbers.end.min(start + self.slots),
            )
        });
        Ok(block_on(try_join_all(heads))?.concat())
    }

    async fn read_head(&self, segment: u32, numbers: Range<u32>) -> io::Result<Vec<Option<Entry>>> {
        let (mut entries, mut has_read) = (vec![None; numbers.len()], false);
        for offset in self.heads_of(segment) {
            let head = match self.submit_read(offset..offset + BLOCK_BYTES).await {
                Err(error) if is_media_error(&error) => continue,
                head => head?,
            };
            has_read = true;
            for (number, entry) in numbers.clone().zip(&mut entries) {
                let at = (number % self.slots) as usize * ENTRY_BYTES;
                *entry = entry.or_else(|| self.decode(number, &head[at..at + ENTRY_BYTES]));
            }
            if entries.iter().all(Option::is_some) {
                break;
            }
        }
        let offset = self.heads_of(segment)[0];
        (has_read.then_some(entries)).ok_or_else(|| Corruption::BadSector { offset }.into())
    }

    /// Like [`Layer::find_entries`], for entries that count.
    pub(super) fn entries(&self, numbers: Range<u32>) -> io::Result<Vec<Entry>> {
        let found = self.find_entries(numbers.clone())?.into_iter().zip(numbers);
        (found.map(|(entry, number)| entry.ok_or_else(|| self.lacks(number)))).collect()
    }

    /// Returns the error for an entry that should be there and is not.
    pub(super) fn lacks(&self, number: u32) -> io::Error {
        let offset = self.heads_of(number / self.slots)[0];
        Corruption::LayerHead { offset }.into()
    }

    /// Cuts `numbers` into parts whose heads can be read at once.
    pub(super) fn steps(&self, numbers: Range<u32>) -> impl Iterator<Item = Range<u32>> + use<> {
        let step = HEADS_AT_ONCE * self.slots;
        (numbers.clone().step_by(step as usize))
            .map(move |start| start..numbers.end.min(start.saturating_add(step)))
    }
}
