//! Large buffers for blocks in transit: aligned for direct I/O, and used again and again.
//!
//! Fresh memory costs a page fault and a page of zeroing for every 4 KiB, which is as much as
//! copying the data into it.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use parking_lot::Mutex;

/// What direct I/O asks of addresses, offsets and lengths.
pub(crate) const ALIGNMENT: usize = 4096;
/// The allocator serves smaller buffers well enough.
const POOLED_BYTES_MIN: usize = 64 << 10;
const SPARE_BYTES_MAX: usize = 64 << 20;

static SPARE: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// It may start out with another disk's bytes, so whoever takes one must fill all of it.
#[derive(Debug)]
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    length: usize,
}

impl Buffer {
    pub fn new(length: usize) -> Self {
        if length < POOLED_BYTES_MIN {
            return Self { memory: vec![0; length], start: 0, length };
        }
        let size = length.next_power_of_two() + ALIGNMENT;
        let mut spare = SPARE.lock();
        let found =
            spare.iter().rposition(|memory| memory.len() == size).map(|at| spare.remove(at));
        drop(spare);
        let memory = found.unwrap_or_else(|| vec![0; size]);
        Self { start: memory.as_ptr().align_offset(ALIGNMENT), memory, length }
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
        if self.length >= POOLED_BYTES_MIN {
            let mut spare = SPARE.lock();
            spare.push(std::mem::take(&mut self.memory));
            while spare.iter().map(Vec::len).sum::<usize>() > SPARE_BYTES_MAX {
                spare.remove(0);
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
