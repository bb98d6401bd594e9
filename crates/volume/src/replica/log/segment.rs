//! One segment of a standby's log, and how far it has been folded into the image.

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::checksums::{Listing, ListingLog};
use crate::error::Corruption;
use crate::log::DataSum;
use crate::replica::pins::Pin;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// A part of the log that has a file to itself. The stream appends to it while another thread folds it.
#[derive(Debug)]
pub(in crate::replica) struct Segment<F: ?Sized = dyn Records> {
    pub number: u64,
    pub progress: Mutex<Progress>,
    pub marks: Marks,
    pub file: F,
}

/// The file of a segment, in the present format or in an older one.
pub(in crate::replica) trait Records: Debug + Send + Sync {
    /// Reads about `bytes_max` from the start of `records`, which must consist of whole records,
    /// and returns their writes. The range is advanced past what was read.
    fn read(&self, records: &mut ByteRange, bytes_max: u64) -> io::Result<Summed>;

    /// Returns the salt of the file's frames, if it has the present format.
    fn salt(&self) -> Option<u64> {
        None
    }
}

/// Writes from a log, with the checksums that it has of them, if its format has any.
#[derive(Debug, Default)]
pub(in crate::replica) struct Summed {
    pub writes: Vec<WriteOp>,
    pub sums: Vec<DataSum>,
}

/// The cuts that the stream has marked, and that are not pinned yet. All segments of a log share
/// them, so that whoever folds one segment also sees the marks before it.
pub(super) type Marks = Arc<Mutex<Vec<Pin>>>;

/// How much of a segment may be folded, and how much has been.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct Progress {
    /// The segment's newest durable recovery point.
    pub point: Option<RecoveryPoint>,
    /// Where that point's record ends.
    pub durable_bytes: u64,
    /// The writes before this offset are in the image, though perhaps not durably.
    pub folded_bytes: u64,
}

impl<F: Records + ?Sized> Segment<F> {
    /// Returns the part of the file that holds durable recovery points and has yet to be folded.
    pub(in crate::replica) fn unfolded(&self) -> ByteRange {
        let progress = self.progress.lock();
        progress.folded_bytes..progress.durable_bytes
    }

    /// Returns the place in the log that is `bytes` into this segment.
    pub(in crate::replica) fn place(&self, bytes: u64) -> JournalOffset {
        JournalOffset {
            segment: self.number,
            bytes,
        }
    }

    /// Names the records from offset `from` on, for the image's checksums.
    pub(in crate::replica) fn listing(&self, from: u64) -> Option<Listing> {
        let (salt, segment) = (self.file.salt()?, self.number);
        let log = ListingLog::Standby { salt, segment };
        Some(Listing { log, from })
    }

    /// Takes the marked cuts up to this segment's last durable recovery point.
    pub(in crate::replica) fn take_durable_marks(&self) -> Vec<Pin> {
        let mut marks = self.marks.lock();
        let end = self.place(self.unfolded().end);
        marks.extract_if(.., |mark| mark.place <= end).collect()
    }

    /// Records that the writes before `offset` are in the image.
    pub(in crate::replica) fn note_folded(&self, offset: u64) {
        self.progress.lock().folded_bytes = offset;
    }

    /// Like [`Records::read`], and checks the writes against a disk of `size_bytes`.
    pub(in crate::replica) fn read(
        &self,
        records: &mut ByteRange,
        bytes_max: u64,
        size_bytes: u64,
    ) -> io::Result<Vec<WriteOp>> {
        Ok(self.read_summed(records, bytes_max, size_bytes)?.writes)
    }

    /// Like [`Segment::read`], with their checksums.
    pub(in crate::replica) fn read_summed(
        &self,
        records: &mut ByteRange,
        bytes_max: u64,
        size_bytes: u64,
    ) -> io::Result<Summed> {
        let read = self.file.read(records, bytes_max)?;
        match read.writes.iter().all(|it| it.bytes().end <= size_bytes) {
            true => Ok(read),
            false => Err(Corruption::ImpossibleJournalWrite.into()),
        }
    }
}
