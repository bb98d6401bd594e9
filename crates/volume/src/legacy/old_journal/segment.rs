//! Reads the records of one of the journal's segments.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ownership::Sequence;

use crate::error::Corruption;
use crate::replica::log::{Progress, Records, Summed};
use crate::state::RecoveryPoint;
use crate::storage::{File, Reader, sync_and_evict};
use crate::units::{ByteRange, Runs};
use crate::write_op::WriteOp;

/// What version 9 says about the writes beyond a recovery point's position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EarlyWrites {
    /// The newest batch of which the point may hold writes.
    pub through: Sequence,
    /// The blocks of such writes since the point before.
    pub blocks: Runs,
}

#[derive(Debug, Deserialize)]
enum Entry {
    /// The record's payload is the data, or is empty for zeroes.
    Write(ByteRange),
    Point(RecoveryPoint),
    /// Several writes, each with whether it has data.
    Writes(Vec<(ByteRange, bool)>),
    EarlyPoint(RecoveryPoint, EarlyWrites),
}

#[derive(Debug)]
pub(super) struct JournalFile {
    pub file: Arc<dyn File>,
    pub salt: u64,
}

fn writes_of(entry: Entry, mut payload: Bytes) -> Option<Vec<WriteOp>> {
    let spans = match entry {
        Entry::Write(bytes) => vec![(bytes, !payload.is_empty())],
        Entry::Writes(spans) => spans,
        Entry::Point(_) | Entry::EarlyPoint(..) => Vec::new(),
    };
    let writes = spans.into_iter().map(|(bytes, has_data)| {
        let length = bytes.end.checked_sub(bytes.start)? * u64::from(has_data);
        let length = usize::try_from(length)
            .ok()
            .filter(|it| *it <= payload.len())?;
        WriteOp::from_record(bytes, payload.split_to(length))
    });
    Option::from_iter(writes).filter(|_| payload.is_empty())
}

impl JournalFile {
    fn reader_at(&self, offset: u64) -> Reader {
        Reader::new(Arc::clone(&self.file), self.salt).skip_to(offset)
    }

    /// Finds the last recovery point, and lets `early` follow the points. The records must reach `saved_bytes`.
    pub(super) fn recover(
        &self,
        saved_bytes: u64,
        early: &mut Vec<EarlyWrites>,
    ) -> io::Result<Progress> {
        sync_and_evict(&*self.file)?;
        let mut reader = self.reader_at(0);
        let mut progress = Progress::default();
        while let Some((entry, _)) = reader.read()? {
            let point = match entry {
                Entry::Write(_) | Entry::Writes(_) => continue,
                Entry::Point(point) => {
                    early.clear();
                    point
                }
                Entry::EarlyPoint(point, writes) => {
                    early.push(writes);
                    early.retain(|it| it.through > point.position.sequence);
                    point
                }
            };
            (progress.point, progress.durable_bytes) = (Some(point), reader.offset());
        }
        let offset = reader.offset();
        reader.finish()?;
        match offset < saved_bytes {
            true => Err(Corruption::DamagedLog { offset }.into()),
            false => Ok(progress),
        }
    }
}

impl Records for JournalFile {
    fn read(&self, records: &mut ByteRange, bytes_max: u64) -> io::Result<Summed> {
        let mut reader = self.reader_at(records.start);
        let mut writes = Vec::new();
        while reader.offset() < records.end.min(records.start + bytes_max) {
            let offset = reader.offset();
            let (entry, payload) = reader.read()?.ok_or(Corruption::DamagedLog { offset })?;
            writes.extend(writes_of(entry, payload).ok_or(Corruption::ImpossibleJournalWrite)?);
        }
        self.file.evict(records.start..reader.offset());
        records.start = reader.offset();
        let sums = Vec::new();
        Ok(Summed { writes, sums })
    }
}
