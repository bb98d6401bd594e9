//! Buffers that are aligned for direct I/O. Large ones are cut from huge pages and reused.
//!
//! Fresh memory costs a page fault and a page of zeroing for every 4 KiB, which takes as long as
//! copying the data into it. Also, a device takes 1 MiB of a huge page as one segment. With small
//! pages that is 256 segments, each of which must be pinned, and often more than fit in one
//! request.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use memmap2::{Advice, MmapMut, MmapRaw};
use parking_lot::Mutex;

use crate::pages::{self, PAGE_BYTES, Page};

/// The alignment of every buffer, which is enough for direct I/O on nearly all devices.
const ALIGNMENT: usize = 512;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Smaller buffers come from the allocator. The value is a judgement.
const POOLED_BYTES_MIN: usize = 64 << 10;
/// The most memory that the pool keeps for buffers that are not in use. The value is a judgement,
/// and was not measured.
const SPARE_BYTES_MAX: usize = 64 << 20;

static SPARE: Mutex<Vec<Piece>> = Mutex::new(Vec::new());

/// A buffer of fixed length, which goes back to a pool when it is dropped.
///
/// It may start out with another disk's bytes, so whoever takes one must fill all of it.
#[derive(Debug)]
pub struct Buffer {
    memory: Allocation,
    length: usize,
}

#[derive(Debug)]
enum Allocation {
    /// The buffer starts at this index, which is the first aligned one.
    Small(Vec<u8>, usize),
    Page(Page),
    Pooled(Piece),
}

/// A part of a memory mapping. It always lies within `slab`, and no other piece overlaps it.
#[derive(Debug)]
struct Piece {
    slab: Arc<MmapRaw>,
    start: usize,
    size: usize,
}

impl Piece {
    /// Maps new memory, and returns as many pieces of `size`, which is a power of two, as fill a
    /// huge page. There is always at least one.
    fn cut(size: usize) -> impl Iterator<Item = Self> {
        let bytes = size.max(HUGE_PAGE_BYTES);
        // The extra huge page allows for alignment. The unused part is never touched, so it takes
        // no memory.
        let slab = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).expect("out of memory");
        let first = slab.as_ptr().align_offset(HUGE_PAGE_BYTES);
        if let Err(error) = slab.advise_range(Advice::HugePage, first, bytes) {
            tracing::debug!(%error, "buffers will use small pages");
        }
        let slab = Arc::new(MmapRaw::from(slab));
        let piece = move |start| Self {
            slab: Arc::clone(&slab),
            start,
            size,
        };
        (first..first + bytes).step_by(size).map(piece)
    }

    fn bytes(&self) -> *mut [u8] {
        let start = self.slab.as_mut_ptr().wrapping_add(self.start);
        std::ptr::slice_from_raw_parts_mut(start, self.size)
    }
}

impl Buffer {
    /// Returns a buffer of `length` bytes, whose contents are arbitrary.
    pub fn new(length: usize) -> Self {
        Self::aligned(length, ALIGNMENT)
    }

    /// Like [`Buffer::new`], at an address that is a multiple of `alignment`. That must be a power
    /// of two, and at most 64 KiB.
    pub fn aligned(length: usize, alignment: usize) -> Self {
        if length == PAGE_BYTES && alignment <= PAGE_BYTES {
            return Self {
                memory: Allocation::Page(pages::take()),
                length,
            };
        } else if length < POOLED_BYTES_MIN {
            let alignment = if length == 0 { 1 } else { alignment };
            let bytes = vec![0; length + alignment - 1];
            let start = bytes.as_ptr().addr().wrapping_neg() % alignment;
            return Self {
                memory: Allocation::Small(bytes, start),
                length,
            };
        }
        let size = length.next_power_of_two();
        let mut spare = SPARE.lock();
        let found = spare
            .iter()
            .rposition(|piece| piece.size == size)
            .unwrap_or_else(|| {
                spare.extend(Piece::cut(size));
                spare.len() - 1
            });
        Self {
            memory: Allocation::Pooled(spare.remove(found)),
            length,
        }
    }

    /// Makes the buffer immutable and shareable, without copying it.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// Frees the large buffers that are not in use, so that an idle agent stays small.
    pub fn free_spare() {
        drop(std::mem::take(&mut *SPARE.lock()));
    }

    /// Frees the buffers of one page that nobody has used since the last call. Call this every few seconds.
    pub fn free_unused_pages() {
        pages::release_unused();
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let memory = std::mem::replace(&mut self.memory, Allocation::Small(Vec::new(), 0));
        if let Allocation::Page(page) = memory {
            pages::give_back(page);
        } else if let Allocation::Pooled(piece) = memory {
            let mut spare = SPARE.lock();
            spare.push(piece);
            while spare.iter().map(|piece| piece.size).sum::<usize>() > SPARE_BYTES_MAX {
                spare.remove(0);
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Allocation::Small(bytes, start) => &bytes[*start..][..self.length],
            Allocation::Page(page) => &page[..],
            // SAFETY: the piece keeps its bytes mapped, and only this buffer reaches them.
            Allocation::Pooled(piece) => &(unsafe { &*piece.bytes() })[..self.length],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Allocation::Small(bytes, start) => &mut bytes[*start..][..self.length],
            Allocation::Page(page) => &mut page[..],
            // SAFETY: as in `deref`, and the buffer is borrowed exclusively.
            Allocation::Pooled(piece) => &mut (unsafe { &mut *piece.bytes() })[..self.length],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_and_never_share_a_byte() {
        let lengths = [512, 4096, 64 << 10, 65 << 10, 1 << 20, 3 << 20]
            .into_iter()
            .cycle()
            .take(24);
        let mut buffers: Vec<_> = lengths.map(Buffer::new).collect();
        buffers
            .iter_mut()
            .zip(0..)
            .for_each(|(buffer, mark)| buffer.fill(mark));
        Buffer::free_spare();
        for (buffer, mark) in buffers.iter().zip(0..) {
            assert!(buffer.as_ptr().addr().is_multiple_of(ALIGNMENT));
            assert!(buffer.iter().all(|byte| *byte == mark));
        }
    }
}
