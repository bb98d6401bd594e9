//! Memory that outlives the agent's process, but not its host's power.

use std::fmt::Debug;
use std::io;

use crate::units::ByteRange;

/// The one piece of such memory that belongs to a copy. No method waits for a drive.
pub trait Memory: Debug + Send + Sync {
    /// Atomically replaces it with `length` bytes that begin with `start`, and of which only those are allocated.
    /// If there is no room even for them, it is *blank* until the first [`Mapping::allocate`] succeeds.
    fn create(&self, length: u64, start: &[u8]) -> io::Result<Box<dyn Mapping>>;

    /// Returns what an earlier process has left, if anything.
    fn open(&self) -> io::Result<Option<Box<dyn Mapping>>>;

    /// Removes it, and also succeeds if there is none.
    fn remove(&self) -> io::Result<()>;
}

/// An open [`Memory`]. Several threads may write to it at once, but not to the same bytes.
pub trait Mapping: Debug + Send + Sync {
    /// Gives `bytes` their pages, which they need before they are written.
    fn allocate(&self, bytes: ByteRange) -> io::Result<()>;

    /// Whether nothing has ever been allocated, so that nothing can have been written.
    fn is_blank(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Takes the pages of `bytes` away again.
    fn free(&self, bytes: ByteRange);

    /// Copies `data` to `offset`. A process that is killed may leave any part of it.
    fn write(&self, data: &[u8], offset: u64);

    /// Stores a little-endian `word` at a multiple of 8, atomically and after this thread's earlier writes.
    /// Blank memory ignores this.
    fn publish(&self, word: u64, offset: u64);

    /// Fills `buffer` from `offset` on.
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}
