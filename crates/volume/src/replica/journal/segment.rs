//! One segment of a standby's journal: its records, and how far they have been folded into the
//! image.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::Corruption;
use crate::replica::early::{EarlyList, EarlyWrites};
use crate::replica::pins::Pin;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::{File, Reader, Writer, sync_and_evict};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// One record of the journal.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Entry {
    /// A write to these bytes. The record's payload is its data, or is empty for zeroes.
    Write(ByteRange),
    /// Seals the writes since the previous recovery point.
    Point(RecoveryPoint),
    /// Several writes, each with whether it has data. The payload is all of their data, in order.
    Writes(Vec<(ByteRange, bool)>),
    /// Like [`Entry::Point`], for a point that may hold writes beyond its position.
    EarlyPoint(RecoveryPoint, EarlyWrites),
}

/// A part of the journal that has a file to itself. The stream appends to it while another thread
/// folds it into the image.
#[derive(Debug)]
pub(in crate::replica) struct Segment {
    pub(super) number: u64,
    pub(super) file: Arc<dyn File>,
    pub(super) salt: u64,
    /// Only this much of the file's start may stay in the page cache.
    pub(super) cached_bytes: u64,
    pub(super) progress: Mutex<Progress>,
    pub(super) marks: Marks,
}

/// The cuts that the stream has marked, and that are not pinned yet. All segments of a journal share
/// them, so that whoever folds one segment also sees the marks before it.
pub(super) type Marks = Arc<Mutex<Vec<Pin>>>;

/// How much of a segment may be folded, and how much has been.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    /// The segment's newest durable recovery point.
    pub point: Option<RecoveryPoint>,
    /// Where that point's record ends.
    pub durable_bytes: u64,
    /// The writes before this offset are in the image, though perhaps not durably.
    pub folded_bytes: u64,
}

/// Appends `writes` as one record.
pub(super) fn append(writer: &mut Writer, writes: &[WriteOp]) -> io::Result<()> {
    if let [only] = writes {
        return writer.append(&Entry::Write(only.bytes()), only.payload());
    }
    let span = |write: &WriteOp| (write.bytes(), matches!(write, WriteOp::Data { .. }));
    let payloads: Vec<_> = writes.iter().map(WriteOp::payload).collect();
    let entry = Entry::Writes(writes.iter().map(span).collect());
    writer.append(&entry, &payloads.concat())
}

/// Returns the writes of a record, or `None` if they are impossible on a disk of `size_bytes`.
fn decode(entry: Entry, mut payload: Bytes, size_bytes: u64) -> Option<Vec<WriteOp>> {
    let spans = match entry {
        Entry::Write(bytes) => vec![(bytes, !payload.is_empty())],
        Entry::Writes(spans) => spans,
        Entry::Point(_) | Entry::EarlyPoint(..) => Vec::new(),
    };
    let mut writes = Vec::with_capacity(spans.len());
    for (bytes, has_data) in spans {
        let length = usize::try_from(bytes.end.checked_sub(bytes.start)?).ok()?;
        let data_bytes = if has_data { length } else { 0 };
        if data_bytes > payload.len() || bytes.end > size_bytes {
            return None;
        }
        writes.push(WriteOp::from_record(bytes, payload.split_to(data_bytes))?);
    }
    payload.is_empty().then_some(writes)
}

impl Segment {
    /// Finds the last recovery point that an earlier writer left in the file, makes it durable, and
    /// returns where the valid records end. `early_list` follows the points.
    pub(super) fn recover(&self, early_list: &mut EarlyList) -> io::Result<u64> {
        // Nothing is folded unless it could be folded again after a power cut.
        sync_and_evict(&*self.file)?;
        let mut reader = self.reader_at(0);
        let mut progress = Progress::default();
        let mut last_record = 0..0;
        while let Some((entry, _)) = reader.read()? {
            last_record = last_record.end..reader.offset();
            let sealed = match entry {
                Entry::Point(point) => Some((point, None)),
                Entry::EarlyPoint(point, early) => Some((point, Some(early))),
                Entry::Write(_) | Entry::Writes(_) => None,
            };
            if let Some((point, early)) = sealed {
                early_list.follow(point.position.sequence, early);
                progress.point = Some(point);
                progress.durable_bytes = reader.offset();
            }
            self.evict(last_record.clone());
        }
        self.reader_at(last_record.start).seal::<Entry>()?;
        *self.progress.lock() = progress;
        Ok(reader.offset())
    }

    /// Returns the part of the file that holds durable recovery points and has yet to be folded.
    pub(in crate::replica) fn unfolded(&self) -> ByteRange {
        let progress = self.progress.lock();
        progress.folded_bytes..progress.durable_bytes
    }

    /// Returns the place in the journal that is `bytes` into this segment.
    pub(in crate::replica) fn place(&self, bytes: u64) -> JournalOffset {
        JournalOffset {
            segment: self.number,
            bytes,
        }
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

    /// Reads about `bytes_max` from the start of `records`, which must consist of whole records,
    /// and returns their writes. The range is advanced past what was read.
    pub(in crate::replica) fn read(
        &self,
        records: &mut ByteRange,
        bytes_max: u64,
        size_bytes: u64,
    ) -> io::Result<Vec<WriteOp>> {
        let mut reader = self.reader_at(records.start);
        let mut writes = Vec::new();
        while reader.offset() < records.end.min(records.start + bytes_max) {
            let offset = reader.offset();
            let (entry, payload) = reader.read()?.ok_or(Corruption::DamagedLog { offset })?;
            let decoded = decode(entry, payload, size_bytes);
            writes.extend(decoded.ok_or(Corruption::ImpossibleJournalWrite)?);
        }
        self.evict(records.start..reader.offset());
        records.start = reader.offset();
        Ok(writes)
    }

    /// Drops `bytes` from the page cache, unless they are near the start of the file. A standby that
    /// keeps up never gets past that part, and so never reads its journal from the device.
    pub(super) fn evict(&self, bytes: ByteRange) {
        // The kernel keeps a huge page of which only a part is named.
        const HUGE_PAGE_BYTES: u64 = 2 << 20;
        let start = (bytes.start - bytes.start % HUGE_PAGE_BYTES).max(self.cached_bytes);
        if start < bytes.end {
            self.file.evict(start..bytes.end);
        }
    }

    pub(super) fn reader_at(&self, offset: u64) -> Reader {
        Reader::new(Arc::clone(&self.file), self.salt).skip_to(offset)
    }
}
