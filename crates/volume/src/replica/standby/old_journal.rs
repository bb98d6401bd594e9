//! Empties the journal in which a standby of format 3 or 4 staged its writes. Nothing writes one any more.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tidewater_ownership::Sequence;

use super::{Folder, Replica, StagingArea, expect_room};
use crate::error::Corruption;
use crate::replica::log::{Progress, Records, Segment, StandbyLog};
use crate::replica::tail::Tail;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::{File, Reader, is_out_of_space, sync_and_evict};
use crate::units::{ByteRange, Runs};
use crate::write_op::WriteOp;

pub(super) const JOURNAL_FILES: [&str; 2] = ["journal.0", "journal.1"];

/// The newest batch of a point, and the blocks of the writes beyond its position since the point before.
type EarlyWrites = (Sequence, Runs);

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
struct JournalFile {
    file: Arc<dyn File>,
    salt: u64,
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
    fn recover(&self, saved_bytes: u64, early: &mut Vec<EarlyWrites>) -> io::Result<Progress> {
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
                    early.retain(|(through, _)| *through > point.position.sequence);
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
    fn read(&self, records: &mut ByteRange, bytes_max: u64) -> io::Result<Vec<WriteOp>> {
        let mut reader = self.reader_at(records.start);
        let mut writes = Vec::new();
        while reader.offset() < records.end.min(records.start + bytes_max) {
            let offset = reader.offset();
            let (entry, payload) = reader.read()?.ok_or(Corruption::DamagedLog { offset })?;
            writes.extend(writes_of(entry, payload).ok_or(Corruption::ImpossibleJournalWrite)?);
        }
        self.file.evict(records.start..reader.offset());
        records.start = reader.offset();
        Ok(writes)
    }
}

impl Replica {
    /// Like [`Replica::empty_log`], for [`crate::state::Staging::Journal`].
    pub(super) fn empty_journal(
        &self,
        folder: &mut Folder,
        salt: u64,
        first: u64,
        saved: Option<JournalOffset>,
    ) -> io::Result<(Option<RecoveryPoint>, StagingArea)> {
        let (mut early, mut ends) = (Vec::new(), Vec::new());
        let (mut point, mut catch_up) = (None, None);
        let mut folded = JournalOffset {
            segment: first,
            bytes: 0,
        };
        for number in [first, first.saturating_add(1)] {
            let name = Path::new(JOURNAL_FILES[usize::from(number % 2 == 1)]);
            let file = JournalFile {
                file: self
                    .directory
                    .open(name)?
                    .ok_or(Corruption::JournalMissing)?,
                salt: salt.wrapping_add(number),
            };
            let saved_bytes = saved
                .filter(|it| it.segment == number)
                .map_or(0, |it| it.bytes);
            let progress = file.recover(saved_bytes, &mut early)?;
            let segment: Arc<Segment> = Arc::new(Segment {
                number,
                progress: progress.into(),
                marks: Arc::default(),
                file,
            });
            if progress.point.is_some() {
                (point, folded) = (progress.point, segment.place(progress.durable_bytes));
            }
            if saved_bytes > progress.durable_bytes {
                catch_up = Some((Arc::clone(&segment), progress.durable_bytes..saved_bytes));
            }
            ends.push((segment, progress.durable_bytes));
        }
        if !early.is_empty() {
            let mut tail = Tail::default();
            early
                .into_iter()
                .flat_map(|(_, runs)| runs)
                .for_each(|run| tail.blocks.insert(run));
            self.store_tail(tail)?;
        }
        self.fold_up_to(folder, ends)?;
        folder.pins.leave_log(folded)?;
        let area = match catch_up {
            Some((segment, records)) => self.move_to_log(&segment, records, point)?,
            None => StagingArea::Empty,
        };
        Ok((point, area))
    }

    /// Moves an unfinished catch-up, which follows `point`, to a new log. Without room for that, it starts over.
    fn move_to_log(
        &self,
        segment: &Segment,
        mut records: ByteRange,
        point: Option<RecoveryPoint>,
    ) -> io::Result<StagingArea> {
        let (directory, size_bytes) = (&*self.directory, self.image.size_bytes());
        match expect_room(directory, 2 * (records.end - records.start)) {
            Err(error) if is_out_of_space(&error) => {
                self.state.update(|state| state.checkpoint = None)?;
                return Ok(StagingArea::Empty);
            }
            room => room?,
        }
        self.image.sync()?;
        let mut log = StandbyLog::create(directory, size_bytes)?;
        log.begin_catch_up()?;
        while !records.is_empty() {
            log.push(segment.read(&mut records, directory.limits().fold_bytes, size_bytes)?)?;
        }
        log.save_catch_up()?;
        self.state.update(|state| {
            state.point = point.or(state.point);
            state.staging = log.staging();
        })?;
        self.remove_files(JOURNAL_FILES)?;
        Ok(StagingArea::Log(log))
    }
}
