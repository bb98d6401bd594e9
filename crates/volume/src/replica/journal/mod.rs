//! The journal, in which a standby stages writes and recovery points, in order.
//!
//! No write is kept in memory. Once a recovery point is durable, its writes are read back and
//! *folded* into the image, while the stream goes on appending. A catch-up is simply a long recovery
//! point, of which a checkpoint can save the part that has arrived.
//!
//! The journal is divided into segments, which alternate between two files. One file takes records
//! while the other is folded and the image is synced. After that sync the older segment is
//! *retired*, and its file may be overwritten.

mod segment;

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{Cut, PINS_MAX, Position, Sequence};

pub(super) use self::segment::Segment;
use self::segment::{Entry, Marks};
use super::early::{EarlyList, EarlyWrites};
use super::pins::Pin;
use crate::crash;
use crate::error::{Corruption, VolumeError};
use crate::state::{JournalOffset, RecoveryPoint, Staging};
use crate::storage::{Directory, File, Limits, Writer, is_out_of_space};
use crate::units::{BlockBitmap, BlockRange, ByteRange, block_count};
use crate::write_op::WriteOp;

pub(super) const JOURNAL_FILES: [&str; 2] = ["journal.0", "journal.1"];

/// Bounds the space that one recovery point can take, unless it is a catch-up. It is four times the
/// limit of a sender's mirror queue, so only a faulty sender exceeds it.
const POINT_BYTES_MAX: u64 = 256 << 20;
/// Bounds the list of early writes. An owner stages at most a few thousand.
const EARLY_RUNS_MAX: usize = 1 << 16;
/// The file is written back in steps of this size, so that the stream's next sync has little to wait
/// for. It is a multiple of any piece in which the page cache holds a file.
const WRITEBACK_BYTES: u64 = 2 << 20;
/// Small writes share a record of about this size, and with it one system call.
const RECORD_BYTES: u64 = 256 << 10;

/// The journal's files, and what has been appended to them.
#[derive(Debug)]
pub(super) struct Journal {
    files: [Arc<dyn File>; 2],
    salt: u64,
    limits: Limits,
    size_bytes: u64,
    /// The previous segment, until it is retired. It ends with a durable recovery point.
    older: Option<Arc<Segment>>,
    current: Arc<Segment>,
    writer: Writer,
    /// The newest recovery point, if it is not durable yet.
    unsynced_point: Option<RecoveryPoint>,
    /// The part of the current segment from its last recovery point to the end of its last write.
    unsealed: ByteRange,
    /// How much of the current segment is durable.
    synced_bytes: u64,
    /// The blocks that the unsealed writes touch, if those writes are a catch-up.
    catch_up: Option<BlockBitmap>,
    /// Where the last durable recovery point ends, or the writes at a later checkpoint inside a catch-up.
    /// A journal that ends before this place is damaged.
    saved: Option<JournalOffset>,
    /// How much may be unfolded before the stream has to wait. See [`Journal::is_fold_overdue`].
    unfolded_bytes_max: u64,
    /// The early writes in the newest recovery point.
    early_list: EarlyList,
    /// The newest batch of which the older segment holds early writes, while the newest durable point
    /// still lists any of those. The segment must stay until then.
    older_early_batch: Option<Sequence>,
}

fn new_segment(
    files: &[Arc<dyn File>; 2],
    salt: u64,
    number: u64,
    limits: Limits,
    marks: Marks,
) -> Arc<Segment> {
    Arc::new(Segment {
        number,
        file: Arc::clone(&files[usize::from(number % 2 == 1)]),
        salt: salt.wrapping_add(number),
        cached_bytes: 3 * limits.segment_bytes,
        progress: Default::default(),
        marks,
    })
}

impl Journal {
    pub(super) fn create(directory: &dyn Directory, size_bytes: u64) -> io::Result<Self> {
        let [even, odd] = JOURNAL_FILES.map(|name| directory.create(Path::new(name)));
        let files = [even?, odd?];
        directory.sync()?;
        let salt = directory.salt()?;
        Ok(Self::new(files, salt, 0, directory.limits(), size_bytes))
    }

    fn new(files: [Arc<dyn File>; 2], salt: u64, first: u64, limits: Limits, size: u64) -> Self {
        let current = new_segment(&files, salt, first, limits, Marks::default());
        Self {
            writer: Writer::new(Arc::clone(&current.file), current.salt),
            files,
            salt,
            limits,
            size_bytes: size,
            older: None,
            current,
            unsynced_point: None,
            unsealed: 0..0,
            synced_bytes: 0,
            catch_up: None,
            saved: None,
            unfolded_bytes_max: 0,
            early_list: EarlyList::default(),
            older_early_batch: None,
        }
    }

    /// Opens the segments from `first` on, with all their recovery points durable and unfolded.
    /// Nothing may be appended before [`Journal::rewind_to_checkpoint`] has returned true.
    pub(super) fn open(
        directory: &dyn Directory,
        size_bytes: u64,
        salt: u64,
        first: u64,
        saved: Option<JournalOffset>,
    ) -> io::Result<Self> {
        let [even, odd] = JOURNAL_FILES.map(|name| {
            let file = directory.open(Path::new(name))?;
            file.ok_or_else(|| io::Error::from(Corruption::JournalMissing))
        });
        let mut journal = Self::new([even?, odd?], salt, first, directory.limits(), size_bytes);
        let mut early_list = EarlyList::default();
        let mut recover = |segment: &Segment| {
            let offset = segment.recover(&mut early_list)?;
            if saved.is_some_and(|saved| saved.segment == segment.number && saved.bytes > offset) {
                return Err(io::Error::from(Corruption::DamagedLog { offset }));
            }
            Ok(offset)
        };
        recover(&journal.current)?;
        let next = journal.next_segment();
        if recover(&next)? > 0 {
            journal.older = Some(std::mem::replace(&mut journal.current, next));
        }
        let sealed_bytes = journal.current.unfolded().end;
        journal.unsealed = sealed_bytes..sealed_bytes;
        journal.saved = saved;
        journal.early_list = early_list;
        Ok(journal)
    }

    /// Returns what the state file must say for [`Journal::open`] to find this journal.
    pub(super) fn staging(&self) -> Staging {
        Staging::Journal {
            salt: self.salt,
            first: self.oldest_segment().number,
            saved: self.saved,
        }
    }

    /// Returns the segments that have not been retired, oldest first.
    fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.older.iter().chain([&self.current])
    }

    /// Returns those segments, each with the offset at which its last durable recovery point ends.
    pub(super) fn durable_ends(&self) -> Vec<(Arc<Segment>, u64)> {
        let with_end = |segment: &Arc<Segment>| (Arc::clone(segment), segment.unfolded().end);
        self.segments().map(with_end).collect()
    }

    pub(super) fn oldest_segment(&self) -> &Arc<Segment> {
        self.older.as_ref().unwrap_or(&self.current)
    }

    /// Returns the newest durable recovery point in the segments that have not been retired.
    pub(super) fn durable_point(&self) -> Option<RecoveryPoint> {
        let point = |segment: &Arc<Segment>| segment.progress.lock().point;
        self.segments().filter_map(point).last()
    }

    /// Returns the size of the durable recovery points that are not in the image yet.
    pub(super) fn foldable_bytes(&self) -> u64 {
        let unfolded = self.segments().map(|segment| segment.unfolded());
        unfolded.map(|bytes| bytes.end - bytes.start).sum()
    }

    /// Returns the size of all the records that are not in the image yet.
    pub(super) fn unfolded_bytes(&self) -> u64 {
        self.foldable_bytes() + (self.unsealed.end - self.current.unfolded().end)
    }

    /// Whether there is anything to fold, or a segment to retire.
    pub(super) fn needs_folding(&self) -> bool {
        self.can_retire() || self.foldable_bytes() > 0
    }

    /// Whether folding everything would take long, as it does just after a catch-up.
    pub(super) fn is_far_ahead(&self) -> bool {
        self.foldable_bytes() > self.limits.unfolded_bytes
    }

    /// Whether the stream must wait for folding before it appends more.
    ///
    /// The end of a catch-up makes much foldable at once. The stream does not wait for all of that,
    /// or its sender would fall behind again. It only may not append faster than folding proceeds.
    pub(super) fn is_fold_overdue(&mut self) -> bool {
        if !self.is_far_ahead() {
            self.unfolded_bytes_max = self.unfolded_bytes() + self.limits.unfolded_bytes;
            return false;
        }
        self.unfolded_bytes() > self.unfolded_bytes_max
    }

    /// Returns the early writes in the newest recovery point.
    pub(super) fn early_list(&self) -> &EarlyList {
        &self.early_list
    }

    pub(super) fn has_unsealed_writes(&self) -> bool {
        !self.unsealed.is_empty()
    }

    /// Returns the current segment, and its records that belong to no recovery point.
    pub(super) fn unsealed(&self) -> (&Segment, ByteRange) {
        (&self.current, self.unsealed.clone())
    }

    /// Lets the next recovery point have any length, and checkpoints inside it.
    pub(super) fn begin_catch_up(&mut self) {
        let blocks = block_count(self.size_bytes);
        self.catch_up
            .get_or_insert_with(|| BlockBitmap::new(blocks));
    }

    pub(super) fn is_catching_up(&self) -> bool {
        self.catch_up.is_some()
    }

    /// Returns the first run of `blocks` to which an unfinished catch-up may have written.
    pub(super) fn first_of_catch_up_in(&self, blocks: BlockRange) -> Option<BlockRange> {
        self.catch_up.as_ref()?.next_run(blocks)
    }

    /// Returns the most space that an unfinished catch-up would take with each block stored once.
    pub(super) fn catch_up_distinct_bytes(&self) -> u64 {
        let touched_bytes = self.catch_up.as_ref().map_or(0, BlockBitmap::set_bytes);
        touched_bytes.min(self.unsealed.end - self.unsealed.start)
    }

    /// Returns the space that the writes since the last recovery point take.
    pub(super) fn unsealed_bytes(&self) -> u64 {
        self.unsealed.end - self.unsealed.start
    }

    /// Whether most of a long catch-up consists of data that it has since overwritten.
    pub(super) fn is_catch_up_wasteful(&self) -> bool {
        let bytes_max = 2 * self.catch_up_distinct_bytes() + self.limits.catch_up_slack_bytes;
        self.is_catching_up() && self.unsealed.end - self.unsealed.start > bytes_max
    }

    pub(super) fn push(&mut self, mut writes: &[WriteOp]) -> io::Result<()> {
        while !writes.is_empty() {
            let mut bytes = 0;
            let fitting = writes.iter().take_while(|write| {
                bytes += write.cost_bytes();
                bytes <= RECORD_BYTES
            });
            let record;
            (record, writes) = writes.split_at(fitting.count().max(1));
            segment::append(&mut self.writer, record)?;
            let previous_end = std::mem::replace(&mut self.unsealed.end, self.writer.length());
            self.start_writeback(previous_end..self.unsealed.end);
            let bytes = self.unsealed.end - self.unsealed.start;
            match &self.catch_up {
                Some(touched) => record.iter().for_each(|write| touched.set(write.blocks())),
                None if bytes > POINT_BYTES_MAX => {
                    return Err(VolumeError::PointTooLarge { bytes }.into());
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Notes that the writes so far make the disk equal to `cut`. Nothing is written.
    pub(super) fn mark_cut(&self, cut: Cut, position: Position) {
        // A restart does not find a segment that is still empty, so it must not be named.
        let place = match &self.older {
            Some(older) if self.unsealed.end == 0 => older.place(older.unfolded().end),
            _ => self.current.place(self.unsealed.end),
        };
        let mut marks = self.current.marks.lock();
        if marks.len() < PINS_MAX {
            marks.push(Pin::new(cut, position, place));
        }
    }

    /// Gives the device each step of the file that the `appended` bytes have completed.
    fn start_writeback(&self, appended: ByteRange) {
        let [start, end] = [appended.start, appended.end].map(|at| at - at % WRITEBACK_BYTES);
        if start < end {
            self.current.file.start_writeback(start..end);
        }
    }

    /// Seals the writes so far as `point`, which from now on survives a crash of the agent.
    pub(super) fn seal_point(
        &mut self,
        point: RecoveryPoint,
        early: Option<EarlyWrites>,
    ) -> io::Result<()> {
        let entry = match early.clone() {
            Some(early) if self.early_list.run_count() + early.blocks.len() > EARLY_RUNS_MAX => {
                return Err(VolumeError::TooManyEarlyWrites.into());
            }
            Some(early) => Entry::EarlyPoint(point, early),
            None => Entry::Point(point),
        };
        self.writer.append(&entry, &[])?;
        self.early_list.follow(point.position.sequence, early);
        self.unsynced_point = Some(point);
        self.unsealed = self.writer.length()..self.writer.length();
        self.catch_up = None;
        Ok(())
    }

    /// Whether so much is unsynced that it should not be left in the page cache.
    pub(super) fn is_sync_due(&self) -> bool {
        self.unsealed.end.saturating_sub(self.synced_bytes) > self.limits.unsynced_bytes
    }

    /// Makes the sealed recovery points durable, if they are not yet.
    pub(super) fn sync_points(&mut self) -> io::Result<()> {
        self.unsynced_point.map_or(Ok(()), |_| self.sync())
    }

    /// Makes all records durable, so that the sealed ones may be folded, and starts a new segment if
    /// one is due.
    pub(super) fn sync(&mut self) -> io::Result<()> {
        if self.unsynced_point.is_some() {
            crash::point("point-before-sync");
        }
        self.writer.sync()?;
        self.prepare_for_small_syncs()?;
        self.current.evict(self.synced_bytes..self.unsealed.end);
        self.synced_bytes = self.unsealed.end;
        let Some(point) = self.unsynced_point.take() else {
            return Ok(());
        };
        let mut progress = self.current.progress.lock();
        progress.point = Some(point);
        progress.durable_bytes = self.unsealed.start;
        drop(progress);
        self.saved = Some(self.current.place(self.unsealed.start));
        (self.older_early_batch).take_if(|batch| !self.early_list.has_writes_up_to(*batch));
        self.rotate_if_due()
    }

    /// Keeps zeroes ahead of a guest that flushes every few writes. A sync that lengthens the file would
    /// also wait for the file system's journal.
    fn prepare_for_small_syncs(&mut self) -> io::Result<()> {
        let unsynced_bytes = self.unsealed.end.saturating_sub(self.synced_bytes);
        let step_bytes = self.limits.log_step_bytes;
        if unsynced_bytes < step_bytes / 4
            && self.current.file.length()? < self.unsealed.end + step_bytes / 4
        {
            self.writer.prepare(step_bytes)?;
        }
        Ok(())
    }

    /// Starts a segment in the other file, if that is free and the current segment is long enough
    /// and ends with a durable recovery point.
    fn rotate_if_due(&mut self) -> io::Result<()> {
        let is_full = self.unsealed.end >= self.limits.segment_bytes;
        let is_at_point = !self.has_unsealed_writes() && self.unsynced_point.is_none();
        if is_full && is_at_point && self.older.is_none() {
            // Recovery goes on into the next segment, so nothing else would show that this one was longer.
            match self.writer.finish() {
                Err(error) if is_out_of_space(&error) => return Ok(()),
                result => result?,
            }
            let next = self.next_segment();
            self.writer = Writer::new(Arc::clone(&next.file), next.salt);
            self.older = Some(std::mem::replace(&mut self.current, next));
            self.older_early_batch = self.early_list.newest_batch();
            self.unsealed = 0..0;
            self.synced_bytes = 0;
        }
        Ok(())
    }

    /// Makes the catch-up so far durable. It survives a restart once [`Journal::staging`] is stored.
    pub(super) fn save_catch_up(&mut self) -> io::Result<()> {
        self.sync()?;
        self.saved = Some(JournalOffset {
            segment: self.current.number,
            bytes: self.unsealed.end,
        });
        Ok(())
    }

    /// Forgets the checkpoints inside an unfinished catch-up, so that [`Journal::rewind`] drops all of
    /// it. [`Journal::staging`] must be stored before that.
    pub(super) fn forget_catch_up(&mut self) {
        self.saved = self
            .saved
            .min(Some(self.current.place(self.unsealed.start)));
    }

    /// Drops the writes after the last checkpoint of an unfinished catch-up. Returns false, and does
    /// nothing, if there is no such checkpoint. All recovery points must be durable.
    pub(super) fn rewind_to_checkpoint(&mut self) -> io::Result<bool> {
        let is_unsealed = |saved: &JournalOffset| {
            saved.segment == self.current.number && saved.bytes > self.unsealed.start
        };
        let Some(JournalOffset { bytes, .. }) = self.saved.filter(is_unsealed) else {
            return Ok(false);
        };
        self.truncate(bytes)?;
        if self.catch_up.is_none() {
            let touched = BlockBitmap::new(block_count(self.size_bytes));
            let mut records = self.unsealed.clone();
            while !records.is_empty() {
                let bytes_max = self.limits.fold_bytes;
                let writes = self
                    .current
                    .read(&mut records, bytes_max, self.size_bytes)?;
                writes.iter().for_each(|write| touched.set(write.blocks()));
            }
            self.catch_up = Some(touched);
        }
        Ok(true)
    }

    /// Drops the writes that neither a recovery point nor a checkpoint covers. All recovery points
    /// must be durable.
    pub(super) fn rewind(&mut self) -> io::Result<()> {
        if !self.rewind_to_checkpoint()? {
            self.catch_up = None;
            if self.has_unsealed_writes() {
                self.truncate(self.unsealed.start)?;
            }
        }
        Ok(())
    }

    /// Durably cuts the current segment off at `bytes`, so that what followed cannot be taken for
    /// the continuation of what is written next.
    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        (self.current.marks.lock()).retain(|mark| mark.place <= self.current.place(bytes));
        self.current.file.set_length(bytes)?;
        self.writer = self.current.reader_at(bytes).finish()?;
        self.writer.sync()?;
        self.unsealed.end = bytes;
        self.synced_bytes = bytes;
        Ok(())
    }

    /// Whether the older segment has been folded, so that a sync of the image would let it retire.
    pub(super) fn can_retire(&self) -> bool {
        let is_folded = (self.older.as_ref()).is_some_and(|older| older.unfolded().is_empty());
        is_folded && self.older_early_batch.is_none()
    }

    /// Forgets the older segment, whose writes must be durable in the image, and whose early writes
    /// must be listed elsewhere if at all. `store` must durably record the segment's last recovery
    /// point and the new staging.
    pub(super) fn retire(
        &mut self,
        store: impl FnOnce(Option<RecoveryPoint>, Staging) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(older) = self.older.take() else {
            return Ok(());
        };
        let progress = *older.progress.lock();
        store(progress.point, self.staging())?;
        // A short file is kept, because overwriting it syncs faster than growing it would.
        if progress.durable_bytes > older.cached_bytes {
            older.file.set_length(0)?;
        }
        // A guest that has fallen idle brings no further point to free a long segment.
        self.rotate_if_due()
    }

    fn next_segment(&self) -> Arc<Segment> {
        let number = self.current.number.saturating_add(1);
        new_segment(
            &self.files,
            self.salt,
            number,
            self.limits,
            Arc::clone(&self.current.marks),
        )
    }
}
