//! Large buffers for blocks in transit: aligned for direct I/O, and used again and again.
//!
//! Fresh memory costs a page fault and a page of zeroing for every 4 KiB, which is as much as
//! copying the data into it.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// What direct I/O asks of addresses, offsets and lengths.
pub(crate) const ALIGNMENT: usize = 4096;
/// The allocator serves smaller buffers well enough.
const POOLED_BYTES_MIN: usize = 64 << 10;
const SPARE_BYTES_MAX: usize = 128 << 20;

static SPARE: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// It may start out with another disk's bytes, so whoever takes one must fill all of it.
#[derive(Debug)]
pub struct Buffer {
    memory: Option<MmapMut>,
    small: Vec<u8>,
    length: usize,
}

impl Buffer {
    pub fn new(length: usize) -> Self {
        if length < POOLED_BYTES_MIN {
            return Self { memory: None, small: vec![0; length], length };
        }
        let mut size = length.next_power_of_two();
        let is_huge = size >= 512 << 10 && !crate::experiment("no-huge");
        if is_huge {
            size = size.max(2 << 20);
        }
        let mut spare = SPARE.lock();
        let found =
            spare.iter().rposition(|memory| memory.len() == size).map(|at| spare.remove(at));
        drop(spare);
        let memory = found.unwrap_or_else(|| {
            let map = MmapMut::map_anon(size).unwrap();
            if is_huge {
                let _ = map.advise(Advice::HugePage);
            }
            map
        });
        Self { memory: Some(memory), small: Vec::new(), length }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// Frees the buffers that are not in use, so that an agent at rest stays small.
    pub fn free_spare() {
        drop(std::mem::take(&mut *SPARE.lock()));
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(memory) = self.memory.take() {
            let mut spare = SPARE.lock();
            spare.push(memory);
            while spare.iter().map(|it| it.len()).sum::<usize>() > SPARE_BYTES_MAX {
                spare.remove(0);
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory.as_deref().unwrap_or(&self.small)[..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory.as_deref_mut().unwrap_or(&mut self.small)[..self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
