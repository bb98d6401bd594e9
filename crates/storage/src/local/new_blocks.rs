//! The blocks that a file has been given since its last good sync.
//!
//! A write to a hole, or to a block that another file shares, gets a *new block* of the drive. The file system makes
//! that a part of the file as soon as the drive has the write in its cache. If the drive then fails a flush and drops
//! the cache, the file shows whatever the block held before, such as another tenant's deleted disk.
//!
//! So each such write is listed before it is made, together with what the file had in its place. A good sync takes it
//! off the list. After a failed one, nothing is read from the file until the listed writes have been undone. A copy's
//! [`Witness`] has its image's list too, for the agent that follows the replay of the file system. For a reboot there is
//! [`super::hole_map`].
//!
//! ```text
//! table: for each slot, offset: u64 | length: u32 | crc of those and of the saved data: u32
//! pages: the saved data of each of the first slots
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use parking_lot::Mutex;
use tidewater_bitmap::RangeSet;

use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory, pieces, within};
use crate::witness::BODY_BYTES;
use crate::{Witness, Word};

/// A file is synced once it has listed this many writes, or has saved [`SAVED_SLOTS`] blocks. Both are judgements.
const SLOTS: u64 = 16_384;
const SAVED_SLOTS: u64 = 1024;
/// Clearing this many scattered writes from a map of holes takes about 15 ms.
const EARLY_SYNC_WRITES: u64 = 2048;
const SLOT_BYTES: u64 = 16;
const TABLE_BYTES: u64 = SLOTS * SLOT_BYTES;
const PAGES: ByteRange = TABLE_BYTES..TABLE_BYTES + SAVED_SLOTS * BLOCK_BYTES;
const _: () = assert!(PAGES.end <= BODY_BYTES);
/// No entry is longer, which bounds the search for those that a read overlaps.
const ENTRY_BYTES_MAX: u64 = 1 << 20;

/// What a file had where it has got new blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Former {
    Hole,
    /// Zeroes, whose space had been allocated.
    Unwritten,
    /// This data, in blocks that another file shared.
    Shared(Bytes),
}

/// One file's list.
#[derive(Debug)]
pub(super) struct NewBlocks {
    /// It is `None` for a file that no later process reads before it has been synced.
    witness: Option<Arc<Witness>>,
    /// The lock is never held over I/O.
    list: Mutex<List>,
}

/// An entry's first byte and its slot.
type Key = (u64, u64);

#[derive(Debug, Default)]
struct List {
    entries: BTreeMap<Key, Entry>,
    saved_slots: Slots,
    other_slots: Slots,
    /// Counts the entries that have found no slot.
    overflows: u64,
    /// The pages of the table that are known to be allocated.
    table_pages: BTreeSet<u64>,
    /// Counts the listed writes that have ended.
    ended: u64,
    /// What `ended` was when the last sync began.
    ended_at_sync: u64,
    is_lost: bool,
}

#[derive(Debug)]
struct Entry {
    end: u64,
    former: Former,
    /// What [`List::ended`] was once the write had ended.
    ended: Option<u64>,
}

/// Hands out the lowest free numbers, so that few pages are used.
#[derive(Debug, Default)]
struct Slots {
    used: u64,
    freed: BTreeSet<u64>,
}

impl Slots {
    fn take(&mut self, count: u64) -> Option<u64> {
        self.freed.pop_first().or_else(|| {
            let slot = Some(self.used).filter(|slot| *slot < count)?;
            self.used += 1;
            Some(slot)
        })
    }

    /// Takes `slot`, which is above all that have been used.
    fn take_up_to(&mut self, slot: u64) {
        self.freed.extend(self.used..slot);
        self.used = slot + 1;
    }
}

/// A listed write that is under way. Drop it before its range is unlocked, so that a sync which covers a later
/// write to the same block covers this one too.
#[derive(Debug)]
pub(crate) struct ListedWrite {
    blocks: Arc<NewBlocks>,
    keys: Vec<Key>,
    /// Whether there was no room for an entry, so that the file must be synced.
    pub(super) needs_sync: bool,
}

impl NewBlocks {
    /// Starts the list with what an earlier process has left with `witness`.
    pub(super) fn open(witness: Option<Arc<Witness>>) -> io::Result<Self> {
        let mut list = List::default();
        if let Some(witness) = &witness {
            let mut table = vec![0; in_memory(TABLE_BYTES)];
            witness.read(&mut table, 0)?;
            let slots = (0..).zip(table.as_chunks().0);
            for (slot, stored) in slots.filter(|(_, stored)| **stored != [0; 16]) {
                if let Some((start, entry)) = decode(witness, slot, stored)? {
                    list.entries.insert((start, slot), entry);
                    match slot.checked_sub(SAVED_SLOTS) {
                        Some(other) => list.other_slots.take_up_to(other),
                        None => list.saved_slots.take_up_to(slot),
                    }
                }
            }
        }
        Ok(Self {
            witness,
            list: list.into(),
        })
    }

    /// Lists a write that is about to give `parts` new blocks.
    pub(super) fn begin_write(self: &Arc<Self>, parts: Vec<(ByteRange, Former)>) -> ListedWrite {
        let list = &mut *self.list.lock();
        let mut keys = Vec::new();
        for (bytes, former) in parts {
            let step_bytes = match former {
                Former::Shared(_) => BLOCK_BYTES,
                Former::Hole | Former::Unwritten => ENTRY_BYTES_MAX,
            };
            for piece in pieces(bytes.clone(), step_bytes) {
                let former = match &former {
                    Former::Shared(data) => Former::Shared(data.slice(within(&piece, bytes.start))),
                    zeroes => zeroes.clone(),
                };
                let slot = self.store(list, &piece, &former).unwrap_or_else(|| {
                    list.overflows += 1;
                    SLOTS + list.overflows
                });
                let (end, ended) = (piece.end, None);
                keys.push((piece.start, slot));
                (list.entries).insert((piece.start, slot), Entry { end, former, ended });
            }
        }
        ListedWrite {
            blocks: Arc::clone(self),
            needs_sync: keys.iter().any(|(_, slot)| *slot >= SLOTS),
            keys,
        }
    }

    /// Puts an entry into a free slot, if there is one and the witness has room for it.
    fn store(&self, list: &mut List, bytes: &ByteRange, former: &Former) -> Option<u64> {
        let slot = match former {
            Former::Shared(_) => list.saved_slots.take(SAVED_SLOTS)?,
            _ => SAVED_SLOTS + list.other_slots.take(SLOTS - SAVED_SLOTS)?,
        };
        let Some(witness) = &self.witness else {
            return Some(slot);
        };
        let allocate = |offset| witness.allocate(offset..offset + BLOCK_BYTES);
        let page = slot * SLOT_BYTES / BLOCK_BYTES;
        let has_room = (list.table_pages.contains(&page) || allocate(page * BLOCK_BYTES))
            && (slot >= SAVED_SLOTS || allocate(page_of(slot)));
        if !has_room {
            list.free(slot);
            return None;
        }
        list.table_pages.insert(page);
        if let Former::Shared(data) = former {
            witness.write(data, page_of(slot));
        }
        witness.write(&encode(bytes, former), slot * SLOT_BYTES);
        Some(slot)
    }

    /// Call before the file is synced, and pass the result to [`NewBlocks::end_sync`].
    pub(super) fn begin_sync(&self) -> u64 {
        let list = &mut *self.list.lock();
        list.ended_at_sync = list.ended;
        list.ended
    }

    /// Takes the writes that a good sync has `covered` off the list. A failure keeps them all there.
    pub(super) fn end_sync(&self, covered: u64, result: &io::Result<()>) {
        if result.is_err() {
            return self.note_loss();
        }
        let list = &mut *self.list.lock();
        if !list.is_lost {
            self.forget(list, covered);
        }
    }

    /// Whether a sync of the file has failed. That lasts for as long as the file is open.
    pub(super) fn is_lost(&self) -> bool {
        self.list.lock().is_lost
    }

    /// Makes [`NewBlocks::is_lost`] true.
    pub(super) fn note_loss(&self) {
        let list = &mut *self.list.lock();
        list.is_lost = true;
        if let Some(witness) = self.witness.as_ref().filter(|_| !list.entries.is_empty()) {
            witness.set(Word::HasLostBlocks, 1);
        }
    }

    /// Returns the numbers of all listed blocks.
    pub(super) fn blocks(&self) -> RangeSet {
        let runs = Vec::from_iter(
            self.list
                .lock()
                .entries
                .iter()
                .map(|(key, it)| key.0..it.end),
        );
        (runs
            .into_iter()
            .map(|run| BlockRange::covering(run).numbers()))
        .collect()
    }

    /// Returns the blocks of `runs` that have no listed write but `covered` ones.
    pub(super) fn without_uncovered(&self, runs: &[Range<u64>], covered: u64) -> RangeSet {
        let (mut blocks, list) = (RangeSet::from_iter(runs.iter().cloned()), self.list.lock());
        for run in runs {
            let keys = ((run.start * BLOCK_BYTES).saturating_sub(ENTRY_BYTES_MAX), 0)
                ..(run.end * BLOCK_BYTES, 0);
            for ((start, _), entry) in list.entries.range(keys) {
                if entry.ended.is_none_or(|ended| ended > covered) {
                    blocks.remove(BlockRange::covering(*start..entry.end).numbers());
                }
            }
        }
        blocks
    }

    /// Returns true for one caller, once many writes have been listed since a sync began. If that one syncs the file, the
    /// others need not all wait for a far longer sync when the list is full.
    pub(super) fn take_early_sync(&self) -> bool {
        let list = &mut *self.list.lock();
        let is_due = list.ended >= list.ended_at_sync + EARLY_SYNC_WRITES;
        if is_due {
            list.ended_at_sync = list.ended;
        }
        is_due
    }

    /// Whether any of `bytes` is in a new block.
    pub(super) fn overlaps(&self, bytes: &ByteRange) -> bool {
        let keys = (bytes.start.saturating_sub(ENTRY_BYTES_MAX), 0)..(bytes.end, 0);
        (self.list.lock().entries.range(keys).rev()).any(|(_, entry)| entry.end > bytes.start)
    }

    /// Returns what must be put back, in the order for that. Holes come last, because a new block may have come to
    /// be shared, and may have been saved after the drive had dropped it.
    pub(super) fn to_undo(&self) -> Vec<(ByteRange, Former)> {
        let list = self.list.lock();
        let entries = list.entries.iter();
        let mut all = Vec::from_iter(entries.map(|(key, it)| (key.0..it.end, it.former.clone())));
        all.sort_by_key(|(_, former)| !matches!(former, Former::Shared(_)));
        all
    }

    /// Empties the list, once all of it has been durably undone.
    pub(super) fn forget_all(&self) {
        self.forget(&mut self.list.lock(), u64::MAX);
    }

    fn forget(&self, list: &mut List, covered: u64) {
        let is_covered = |_: &Key, it: &mut Entry| it.ended.is_some_and(|ended| ended <= covered);
        let slots = Vec::from_iter(list.entries.extract_if(.., is_covered).map(|it| it.0.1));
        for slot in slots.iter().copied().filter(|slot| *slot < SLOTS) {
            if let Some(witness) = &self.witness {
                witness.write(&[0; 16], slot * SLOT_BYTES);
            }
            list.free(slot);
        }
        if let Some(witness) = &self.witness
            && slots.iter().any(|slot| *slot < SAVED_SLOTS)
            && list.saved_slots.freed.len() as u64 == list.saved_slots.used
        {
            witness.free(PAGES);
        }
    }
}

impl List {
    fn free(&mut self, slot: u64) {
        match slot.checked_sub(SAVED_SLOTS) {
            Some(other) => self.other_slots.freed.insert(other),
            None => self.saved_slots.freed.insert(slot),
        };
    }
}

impl Drop for ListedWrite {
    fn drop(&mut self) {
        let list = &mut *self.blocks.list.lock();
        list.ended += 1;
        for key in &self.keys {
            if let Some(entry) = list.entries.get_mut(key) {
                entry.ended = Some(list.ended);
            }
        }
    }
}

fn page_of(slot: u64) -> u64 {
    PAGES.start + slot * BLOCK_BYTES
}

/// An offset is even, so its last bit can say that the entry is [`Former::Unwritten`].
fn encode(bytes: &ByteRange, former: &Former) -> [u8; 16] {
    let mut slot = [0; 16];
    let mut fields = &mut slot[..];
    fields.put_u64_le(bytes.start | u64::from(*former == Former::Unwritten));
    fields.put_uint_le(bytes.end - bytes.start, 4);
    let check = match former {
        Former::Shared(data) => crc(&slot[..12]) ^ crc(data),
        Former::Hole | Former::Unwritten => crc(&slot[..12]),
    };
    slot[12..].copy_from_slice(&check.to_le_bytes());
    slot
}

/// Returns the entry in a slot, with its first byte. One that a kill has torn was for a write that had not begun, or
/// that had been synced.
fn decode(witness: &Witness, slot: u64, stored: &[u8; 16]) -> io::Result<Option<(u64, Entry)>> {
    let mut fields = &stored[..];
    let (offset, length) = (fields.get_u64_le(), fields.get_uint_le(4));
    let former = if slot < SAVED_SLOTS {
        let mut data = vec![0; in_memory(length.min(BLOCK_BYTES))];
        witness.read(&mut data, page_of(slot))?;
        Former::Shared(data.into())
    } else if offset & 1 == 1 {
        Former::Unwritten
    } else {
        Former::Hole
    };
    let start = offset & !1;
    let (end, ended) = (start.saturating_add(length), Some(0));
    let is_intact = encode(&(start..end), &former) == *stored;
    Ok(is_intact.then_some((start, Entry { end, former, ended })))
}
