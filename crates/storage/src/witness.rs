//! What an open copy leaves in shared memory about its own files, for the next process.
//!
//! The *witness* does not depend on the drive, and no backup of the copy's directory has it. So it can tell of a
//! failed sync that the drive would not record, and it can show that the files have not been put back.
//!
//! ```text
//! first page:  a u64 for each `Word`
//! later pages: the image's new blocks, as `local/new_blocks.rs` stores them
//! ```

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::{Directory, FileTime, Mapping, Piece, is_earlier};
use crate::units::{BLOCK_BYTES, ByteRange};

/// The room that follows the first page. Only what is used takes memory.
pub(crate) const BODY_BYTES: u64 = 5 << 20;
const NANOS: u64 = 1_000_000_000;

/// The facts in the first page, in the order of their places.
#[derive(Clone, Copy, Debug)]
pub enum Word {
    /// The last revision of the state file that was synced.
    StateSynced,
    /// The highest revision that the state file can have been given.
    StateBegun,
    /// 1 if acknowledged writes may have been lost, and the state file may not say so.
    HasLostWrites,
    /// 1 if the drive may have dropped what was written to the image's new blocks.
    HasLostBlocks,
    /// A value of [`file_clock`] from before a write to the image that has succeeded.
    ImageWritten,
    /// The same for the log.
    LogWritten,
    /// Names the files and the page cache with which the copy last won an epoch, or is 0.
    Files,
    /// Names the page cache in which the copy was last opened, or is 0.
    PageCache,
    /// The serial number of the layer that was last written, and in the low half how many of its entries are durable. Or 0.
    LastLayer,
}

const WORDS: usize = Word::LastLayer as usize + 1;

/// One copy's witness. No method waits for a drive.
#[derive(Debug)]
pub struct Witness(Mutex<Contents>);

#[derive(Debug)]
struct Contents {
    /// It is `None` if the host has no shared memory, and once the copy has been closed.
    mapping: Option<Box<dyn Mapping>>,
    words: [u64; WORDS],
    is_inherited: bool,
}

/// Returns a time, in nanoseconds, that is no later than the one which a file gets from any later write.
pub fn file_clock() -> u64 {
    let now = clock_gettime(ClockId::RealtimeCoarse);
    now.tv_sec.cast_unsigned() * NANOS + now.tv_nsec.cast_unsigned()
}

impl Witness {
    /// Takes over the witness that the last process has left, or starts an empty one. The state file has this
    /// `revision`. A witness that knows of another is about other files, or something else has opened the copy since.
    pub fn open(directory: &dyn Directory, revision: u64) -> io::Result<Arc<Self>> {
        let mut mapping = directory.memory().open(Piece::Witness)?;
        let mut page = [[0; 8]; WORDS];
        if let Some(mapping) = &mapping {
            mapping.read(page.as_flattened_mut(), 0)?;
        }
        let mut words = page.map(u64::from_le_bytes);
        let [synced, begun] = [Word::StateSynced, Word::StateBegun].map(|word| word as usize);
        let is_inherited = (words[synced]..=words[begun]).contains(&revision);
        if !is_inherited {
            words = [0; WORDS];
            (words[synced], words[begun]) = (revision, revision);
            let (length, page) = (BLOCK_BYTES + BODY_BYTES, words.map(u64::to_le_bytes));
            mapping = (directory.memory())
                .create(Piece::Witness, length, page.as_flattened())
                .inspect_err(|error| tracing::warn!(%error, "cannot use shared memory"))
                .ok();
        }
        Ok(Arc::new(Self(
            Contents {
                mapping,
                words,
                is_inherited,
            }
            .into(),
        )))
    }

    /// Tells the witness of a copy that could not be opened, if there is one, that its drive may have failed a flush.
    pub fn note_failed_flush(directory: &dyn Directory) {
        let mut begun = [0; 8];
        if let Ok(Some(mapping)) = directory.memory().open(Piece::Witness)
            && mapping
                .read(&mut begun, 8 * Word::StateBegun as u64)
                .is_ok()
            && begun != [0; 8]
        {
            mapping.publish(1, 8 * Word::HasLostBlocks as u64);
        }
    }

    /// Whether the witness is from an earlier opening of the copy, which may therefore have left unsynced writes.
    pub fn is_inherited(&self) -> bool {
        self.0.lock().is_inherited
    }

    /// Returns the value of `word`.
    pub fn get(&self, word: Word) -> u64 {
        self.0.lock().words[word as usize]
    }

    /// Changes the value of `word`.
    pub fn set(&self, word: Word, value: u64) {
        let contents = &mut *self.0.lock();
        if std::mem::replace(&mut contents.words[word as usize], value) != value
            && let Some(mapping) = &contents.mapping
        {
            mapping.publish(value, 8 * word as u64);
        }
    }

    /// Whether a file that was last written at `modified` lacks the write that `word` tells of.
    pub fn knows_of_later_write(&self, word: Word, modified: FileTime) -> bool {
        let nanos = self.get(word);
        let part = u32::try_from(nanos % NANOS).expect("it is less than a second");
        is_earlier(modified, ((nanos / NANOS).cast_signed(), part))
    }

    /// Gives `bytes` of the body their pages. Returns whether there was room.
    pub(crate) fn allocate(&self, bytes: ByteRange) -> bool {
        let contents = self.0.lock();
        let bytes = BLOCK_BYTES + bytes.start..BLOCK_BYTES + bytes.end;
        (contents.mapping.as_ref()).is_some_and(|it| it.allocate(bytes).is_ok())
    }

    pub(crate) fn free(&self, bytes: ByteRange) {
        if let Some(mapping) = &self.0.lock().mapping {
            mapping.free(BLOCK_BYTES + bytes.start..BLOCK_BYTES + bytes.end);
        }
    }

    /// Writes to a part of the body that has its pages.
    pub(crate) fn write(&self, data: &[u8], offset: u64) {
        if let Some(mapping) = &self.0.lock().mapping {
            mapping.write(data, BLOCK_BYTES + offset);
        }
    }

    /// Reads from the body into `buffer`, which must hold zeroes.
    pub(crate) fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        (self.0.lock().mapping.as_ref()).map_or(Ok(()), |it| it.read(buffer, BLOCK_BYTES + offset))
    }

    /// Leaves the memory to the copy's next opening, which a thread that was stalled must not disturb.
    pub fn close(&self) {
        self.0.lock().mapping = None;
    }
}
