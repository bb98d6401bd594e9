//! Empties the journal in which a standby of format 3 or 4 staged its writes. Nothing writes one any more.

mod segment;

use std::io;
use std::path::Path;
use std::sync::Arc;

use self::segment::JournalFile;
use super::{Folder, Replica, StagingArea, expect_room};
use crate::error::Corruption;
use crate::replica::log::{Segment, StandbyLog};
use crate::replica::tail::Tail;
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::is_out_of_space;
use crate::units::ByteRange;

pub(super) const JOURNAL_FILES: [&str; 2] = ["journal.0", "journal.1"];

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
                .flat_map(|it| it.blocks)
                .for_each(|run| tail.bytes.insert(run.to_bytes(u64::MAX)));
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
