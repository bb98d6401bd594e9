//! Memory that outlives the agent's process, but not its host's power.

use std::fmt::Debug;
use std::io;

use super::Directory;
use crate::units::ByteRange;

/// One of the pieces of such memory that a copy may have. A standby has all just before it is promoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Piece {
    /// The write buffer of a tracker.
    Writes,
    /// The buffer of a standby's log.
    Frames,
    /// The [`super::Witness`] of an open copy.
    Witness,
    /// The numbers by which the copy knows its file systems. It outlasts an orderly close.
    Mounts,
    /// The blocks of the image whose new checksums have yet to be logged.
    Written,
}

impl Piece {
    /// Every piece that a copy may have.
    pub const ALL: [Self; 5] = [
        Self::Writes,
        Self::Frames,
        Self::Witness,
        Self::Mounts,
        Self::Written,
    ];
}

/// Returns a word that holds `value`, which has 32 bits, and its complement. So an erased word does not pass for 0.
pub fn checked_word(value: u64) -> u64 {
    value | !value << 32
}

/// Removes a `piece` that is no longer needed.
pub fn free_memory(directory: &dyn Directory, piece: Piece) {
    if let Err(error) = directory.memory().remove(piece) {
        tracing::warn!(%error, "cannot free a buffer in shared memory");
    }
}

/// The memory that belongs to a copy. No method waits for a drive.
pub trait Memory: Debug + Send + Sync {
    /// Atomically replaces `piece` with `length` bytes that begin with `start`, and of which only those are allocated.
    /// If there is no room even for them, it is *blank* until the first [`Mapping::allocate`] succeeds.
    fn create(&self, piece: Piece, length: u64, start: &[u8]) -> io::Result<Box<dyn Mapping>>;

    /// Returns what an earlier process has left, if anything.
    fn open(&self, piece: Piece) -> io::Result<Option<Box<dyn Mapping>>>;

    /// Removes `piece`, and also succeeds if there is none.
    fn remove(&self, piece: Piece) -> io::Result<()>;
}

/// An open [`Piece`]. Several threads may write to it at once, but not to the same bytes.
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
    /// Blank memory gets the word together with its start.
    fn publish(&self, word: u64, offset: u64);

    /// Fills `buffer` from `offset` on.
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}
