//! A simulated host's shared memory. It survives a kill, which may strike in the middle of any write to it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_volume::storage::{Mapping, Memory, Piece};
use tidewater_volume::{BLOCK_BYTES, BlockRange, ByteRange};

use super::{Disk, Fault, index};

/// The pages that have been allocated, by their numbers.
pub(super) type Pages = Arc<Mutex<BTreeMap<u64, Vec<u8>>>>;

#[derive(Debug)]
struct Handle {
    disk: Disk,
    pages: Pages,
    /// The first pages, while the memory is blank because there has been no room for them.
    head: Mutex<Option<BTreeMap<u64, Vec<u8>>>>,
}

impl Disk {
    /// Refuses new pages of shared memory, until this is called with `false`.
    pub fn fill_memory(&self, is_full: bool) {
        self.0.lock().is_memory_full = is_full;
    }

    /// Returns the offsets of the bytes of `piece` that are not 0.
    pub fn used_memory(&self, piece: Piece) -> Vec<u64> {
        let pages = self
            .0
            .lock()
            .memory
            .get(&piece)
            .cloned()
            .unwrap_or_default();
        let pages = pages.lock();
        let bytes = pages
            .iter()
            .flat_map(|(number, page)| (number * BLOCK_BYTES..).zip(page));
        Vec::from_iter(bytes.filter_map(|(at, byte)| (*byte != 0).then_some(at)))
    }

    /// Flips bits in one of [`Disk::used_memory`], or with `erases` makes its whole page read as zeroes.
    pub fn damage_memory(&self, piece: Piece, offset: u64, erases: bool) {
        let pages = self
            .0
            .lock()
            .memory
            .get(&piece)
            .cloned()
            .expect("there is memory");
        let mut pages = pages.lock();
        let page = pages.get_mut(&(offset / BLOCK_BYTES)).expect("it is used");
        match erases {
            true => page.fill(0),
            false => page[index(offset % BLOCK_BYTES)] ^= fastrand::u8(1..),
        }
    }

    /// Counts an access to memory, which only a crash can strike. Returns whether the process is still alive.
    fn survives_access(&self) -> bool {
        let state = &mut *self.0.lock();
        match state.armed.filter(|_| state.crash.is_none()) {
            Some((crash @ (Fault::Kill | Fault::PowerCut), 0)) => state.crash = Some(crash),
            Some((crash @ (Fault::Kill | Fault::PowerCut), left)) => {
                state.armed = Some((crash, left - 1))
            }
            _ => {}
        }
        state.crash.is_none()
    }

    fn map(&self, pages: Pages, head: Option<BTreeMap<u64, Vec<u8>>>) -> Box<dyn Mapping> {
        let (disk, head) = (self.clone(), head.into());
        Box::new(Handle { disk, pages, head })
    }
}

impl Memory for Disk {
    fn create(&self, piece: Piece, _length: u64, start: &[u8]) -> io::Result<Box<dyn Mapping>> {
        let mut start = start.to_vec();
        start.resize(start.len().max(1).next_multiple_of(index(BLOCK_BYTES)), 0);
        let pages = start.chunks(index(BLOCK_BYTES)).map(<[u8]>::to_vec);
        let mut head = Some(BTreeMap::from_iter((0..).zip(pages)));
        let has_room = !self.0.lock().is_memory_full;
        let pages = Pages::new(head.take_if(|_| has_room).unwrap_or_default().into());
        if self.survives_access() {
            self.0.lock().memory.insert(piece, Arc::clone(&pages));
        }
        Ok(self.map(pages, head))
    }

    fn open(&self, piece: Piece) -> io::Result<Option<Box<dyn Mapping>>> {
        let pages = self.0.lock().memory.get(&piece).cloned();
        Ok(pages.map(|pages| self.map(pages, None)))
    }

    fn remove(&self, piece: Piece) -> io::Result<()> {
        if self.survives_access() {
            self.0.lock().memory.remove(&piece);
        }
        Ok(())
    }
}

/// Returns each page that `length` bytes at `offset` touch: its number, where they start in it, and their part.
fn pages_of(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, usize, std::ops::Range<usize>)> {
    let end = offset + length as u64;
    let numbers = BlockRange::covering(offset..end)
        .numbers()
        .filter(move |_| length > 0);
    numbers.map(move |number| {
        let (from, to) = (
            offset.max(number * BLOCK_BYTES),
            end.min((number + 1) * BLOCK_BYTES),
        );
        (
            number,
            index(from % BLOCK_BYTES),
            index(from - offset)..index(to - offset),
        )
    })
}

impl Handle {
    fn copy(&self, data: &[u8], offset: u64) {
        let (mut head, mut pages) = (self.head.lock(), self.pages.lock());
        let pages = head.as_mut().unwrap_or(&mut pages);
        for (number, start, part) in pages_of(offset, data.len()) {
            let page = pages
                .get_mut(&number)
                .expect("only allocated memory is written");
            page[start..][..part.len()].copy_from_slice(&data[part]);
        }
    }
}

impl Mapping for Handle {
    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        if self.disk.0.lock().is_memory_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.disk.is_down() && self.head.lock().is_some() {
            return Err(io::ErrorKind::StorageFull.into());
        } else if let Some(head) = self.head.lock().take() {
            *self.pages.lock() = head;
        }
        for number in BlockRange::covering(bytes).numbers() {
            self.pages
                .lock()
                .entry(number)
                .or_insert_with(|| vec![0; index(BLOCK_BYTES)]);
        }
        Ok(())
    }

    fn is_blank(&self) -> io::Result<bool> {
        Ok(self.pages.lock().is_empty())
    }

    fn free(&self, bytes: ByteRange) {
        if self.disk.survives_access() {
            let freed = BlockRange::inside(bytes);
            self.pages
                .lock()
                .retain(|number, _| !freed.contains(*number));
        }
    }

    fn write(&self, data: &[u8], offset: u64) {
        let was_up = !self.disk.is_down();
        if self.disk.survives_access() {
            self.copy(data, offset);
        } else if was_up {
            self.copy(&data[..fastrand::usize(..=data.len())], offset);
        }
    }

    fn publish(&self, word: u64, offset: u64) {
        if self.disk.survives_access() {
            self.copy(&word.to_le_bytes(), offset);
        }
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let pages = self.pages.lock();
        for (number, start, part) in pages_of(offset, buffer.len()) {
            match pages.get(&number) {
                Some(page) => buffer[part.clone()].copy_from_slice(&page[start..][..part.len()]),
                None => buffer[part].fill(0),
            }
        }
        Ok(())
    }
}
