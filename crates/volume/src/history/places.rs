//! Sorted lists of the entries of a layer, of which an [`Index`](super::index::Index) is made.
//!
//! Invariant: a list takes 16 bytes for an entry, in memory or in a file, and never more of either than the host can spare.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;

use super::layer::{Saved, ZEROES_MAX};
use crate::storage::{Directory, File, Mismatch};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory};

const PLACE_BYTES: u64 = 16;
/// The memory for all the lists of this process, which is enough for 8 GiB of old blocks. It is a judgement. A list in a file also
/// needs 40 bytes of memory for each MiB of old blocks.
const MEMORY_BYTES_MAX: u64 = 32 << 20;

static MEMORY_BYTES: AtomicU64 = AtomicU64::new(0);

/// The entry `number` of a layer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub saved: Saved,
    pub number: u32,
}

impl Place {
    pub(super) fn start(self) -> u64 {
        self.saved.blocks().start
    }

    fn encode(self, bytes: &mut Vec<u8>) {
        let (has_data, sum) = match self.saved {
            Saved::Data { sum, .. } => (true, sum),
            Saved::Zeroes(_) => (false, 0),
        };
        bytes
            .put_u64_le(self.start() | self.saved.blocks().len() << 40 | u64::from(has_data) << 62);
        bytes.put_u32_le(sum);
        bytes.put_u32_le(self.number);
    }

    fn decode(mut bytes: &[u8]) -> Self {
        let (word, sum, number) = (bytes.get_u64_le(), bytes.get_u32_le(), bytes.get_u32_le());
        let block = word & ((1 << 40) - 1);
        let saved = match word >> 62 {
            0 => Saved::Zeroes(BlockRange::new(block, block + (word >> 40 & ZEROES_MAX))),
            _ => Saved::Data { block, sum },
        };
        Self { saved, number }
    }
}

/// Where a new list goes.
#[derive(Debug)]
pub(super) enum Home {
    Memory { _share: Share },
    File,
}

/// A part of [`MEMORY_BYTES_MAX`].
#[derive(Debug)]
pub(super) struct Share(u64);

impl Share {
    fn take(bytes: u64) -> Option<Self> {
        let (before, share) = (MEMORY_BYTES.fetch_add(bytes, Relaxed), Self(bytes));
        (before + bytes <= MEMORY_BYTES_MAX).then_some(share)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        MEMORY_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// Some places, in the order of their first blocks.
#[derive(Debug)]
pub(super) struct List {
    pub count: u64,
    pages: Vec<Page>,
    home: Home,
    /// The part of the shelf's file that it takes, with a block for each page.
    stored: ByteRange,
}

#[derive(Debug)]
struct Page {
    first: u64,
    /// No place in this page or an earlier one has a block from this one on.
    reach: u64,
    count: u32,
    sum: u32,
    /// It is empty if the page is in the file.
    bytes: Box<[u8]>,
}

/// Keeps the lists of one index. Every method blocks.
#[derive(Debug)]
pub(super) struct Shelf {
    directory: Arc<dyn Directory>,
    page_places: u32,
    /// It has no name, and is never synced.
    file: Option<Arc<dyn File>>,
    end: u64,
}

impl Shelf {
    pub(super) fn new(directory: &Arc<dyn Directory>, page_places: u32) -> Self {
        Self {
            directory: Arc::clone(directory),
            page_places,
            file: None,
            end: 0,
        }
    }

    /// Returns one that has none of this one's lists.
    pub(super) fn emptied(&self) -> Self {
        Self::new(&self.directory, self.page_places)
    }

    pub(super) fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// Finds a home for `count` places, if there is any. A long list leaves the memory to others while its drive has room.
    pub(super) fn find_home(&self, count: u64) -> Option<Home> {
        let bytes = count * PLACE_BYTES;
        let in_memory = || Share::take(bytes).map(|_share| Home::Memory { _share });
        let in_file = || self.has_room_for(bytes).then_some(Home::File);
        // By default this is 128 KiB.
        match bytes <= self.directory.limits().fold_bytes / 32 {
            true => in_memory().or_else(in_file),
            false => in_file().or_else(in_memory),
        }
    }

    /// A list leaves plenty free, so that it does not take back at once what it has had to give up.
    fn has_room_for(&self, bytes: u64) -> bool {
        let (reserve, limits) = (self.directory.reserve(), self.directory.limits());
        let spoken_for = reserve.headroom_bytes() + reserve.claimed_bytes() + limits.plenty_bytes();
        (self.directory.free_bytes()).is_ok_and(|free| free >= spoken_for + bytes)
    }

    /// Makes a list of the places that `next` returns, which must be in order.
    pub(super) fn add(
        &mut self,
        home: Home,
        mut next: impl FnMut(&Self) -> io::Result<Option<Place>>,
    ) -> io::Result<List> {
        let (mut pages, start) = (Vec::<Page>::new(), self.end);
        loop {
            let reach = pages.last().map_or(0, |it| it.reach);
            let (mut bytes, mut first, mut reach, mut count) = (Vec::new(), None, reach, 0);
            while count < self.page_places
                && let Some(place) = next(self)?
            {
                place.encode(&mut bytes);
                first.get_or_insert(place.start());
                (reach, count) = (reach.max(place.saved.blocks().end), count + 1);
            }
            let Some(first) = first else { break };
            let sum = crc(&bytes);
            if matches!(home, Home::File) {
                self.append(&std::mem::take(&mut bytes))?;
            }
            let bytes = bytes.into();
            pages.push(Page {
                first,
                reach,
                count,
                sum,
                bytes,
            });
        }
        pages.shrink_to_fit();
        Ok(List {
            count: pages.iter().map(|it| u64::from(it.count)).sum(),
            pages,
            home,
            stored: start..self.end,
        })
    }

    fn append(&mut self, page: &[u8]) -> io::Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => super::nameless_file(&*self.directory)?,
        };
        self.file.insert(file).write_at(&[page], self.end)?;
        self.end += BLOCK_BYTES;
        Ok(())
    }

    /// Makes one list of two, and frees those.
    pub(super) fn merge(&mut self, home: Home, lists: [List; 2]) -> io::Result<List> {
        let mut cursors = lists.each_ref().map(|list| (list, 0, Vec::new()));
        let merged = self.add(home, |shelf| {
            for (list, page, rest) in &mut cursors {
                if rest.is_empty() && *page < list.pages.len() {
                    shelf.read(list, *page, |place| rest.push(place))?;
                    rest.reverse();
                    *page += 1;
                }
            }
            let rests = cursors.iter_mut().map(|(_, _, rest)| rest);
            let lowest = rests.min_by_key(|it| it.last().map_or(u64::MAX, |it| it.start()));
            Ok(lowest.and_then(Vec::pop))
        })?;
        for List { stored, .. } in lists.into_iter().filter(|it| !it.stored.is_empty()) {
            (self.file.iter()).try_for_each(|file| file.punch(stored.clone()))?;
        }
        Ok(merged)
    }

    /// Adds the places of `list` that have any of `blocks` to `found`.
    pub(super) fn find(
        &self,
        list: &List,
        blocks: BlockRange,
        found: &mut Vec<Place>,
    ) -> io::Result<()> {
        let first = list.pages.partition_point(|it| it.reach <= blocks.start);
        let end = list.pages.partition_point(|it| it.first < blocks.end);
        (first..end).try_for_each(|page| {
            self.read(list, page, |place| {
                found.extend(place.saved.blocks().overlap(blocks).map(|_| place))
            })
        })
    }

    fn read(&self, list: &List, number: usize, take: impl FnMut(Place)) -> io::Result<()> {
        let (page, mut stored) = (&list.pages[number], Vec::new());
        if let (Home::File, Some(file)) = (&list.home, &self.file) {
            stored.resize(in_memory(u64::from(page.count) * PLACE_BYTES), 0);
            file.read_at(&mut stored, list.stored.start + number as u64 * BLOCK_BYTES)?;
            if crc(&stored) != page.sum {
                return Err(io::Error::other(Mismatch));
            }
        }
        let bytes = if stored.is_empty() {
            &page.bytes[..]
        } else {
            &stored
        };
        (bytes.chunks(in_memory(PLACE_BYTES)).map(Place::decode)).for_each(take);
        Ok(())
    }
}
