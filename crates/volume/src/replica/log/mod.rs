//! The log in which a standby stages writes and recovery points, in order.
//!
//! A recovery point and its last writes share one record. Once the point is durable, its writes are
//! *folded* into the image, while the stream goes on appending. A catch-up is simply a long recovery
//! point, of which a checkpoint can save the part that has arrived.
//!
//! No ring could hold that, so the log is divided into segments, which alternate between two files. One file
//! takes records while the other is folded and the image is synced. After that sync the older segment is
//! *retired*, and its file may be overwritten.

mod behind;
mod buffer;
mod draft;
mod file;
mod listed;
mod segment;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_ownership::{Cut, PINS_MAX, Position};

pub use self::behind::WriteBehind;
use self::buffer::{LogBuffer, Remains};
use self::draft::{Draft, drafts_of};
use self::file::{End, LogFile, RECORD_BYTES_MAX, RECORD_WRITES_MAX};
pub(crate) use self::listed::blocks_from;
use self::segment::Marks;
pub(super) use self::segment::{Progress, Records, Segment, Summed};
use super::pins::Pin;
use super::tail::{Seal, Tail, TailStarts};
use crate::crash;
use crate::error::{Corruption, VolumeError};
use crate::log::Hashing;
use crate::state::{JournalOffset, RecoveryPoint, Staging};
use crate::storage::{Directory, File, Limits, Operation, block_on};
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, ByteRange, block_count};
use crate::write_op::WriteOp;

pub(super) const LOG_FILES: [&str; 2] = ["standby.0", "standby.1"];

/// Bounds the space that one recovery point can take, unless it is a catch-up. It is four times the
/// limit of a sender's mirror queue, so only a faulty sender exceeds it.
const POINT_BYTES_MAX: u64 = 256 << 20;
/// The segments of a small disk end at one part in this many of its size, or else at the size of four commits.
const SEGMENTS_PER_DISK: u64 = 32;
const SEGMENT_BYTES_MIN: u64 = 64 << 10;
/// They also take no more than one part in this many of the drive's free space.
const SEGMENTS_PER_FREE_SPACE: u64 = 64;
/// A segment's file is reused, and its unfolded records stay in memory, up to this many times its usual size.
const SLACK: u64 = 3;
/// A file is lengthened by at most this many of [`Limits::log_step_bytes`], for which one commit waits.
const STEPS_AT_ONCE_MAX: u64 = 4;

/// The log's files, and what has been appended to them.
#[derive(Debug)]
pub(super) struct StandbyLog {
    files: [Arc<dyn File>; 2],
    salt: u64,
    limits: Limits,
    /// How the next records are hashed.
    pub hashing: Hashing,
    size_bytes: u64,
    /// The previous segment, until it is retired. It ends with a durable recovery point.
    older: Option<Arc<Segment<LogFile>>>,
    current: Arc<Segment<LogFile>>,
    end: End,
    buffer: LogBuffer,
    /// The current file is at least this long.
    prepared_bytes: u64,
    /// Where the current segment's last recovery point ends.
    sealed_bytes: u64,
    /// The newest writes, which wait to share a record with their recovery point.
    unwritten: Vec<WriteOp>,
    /// The newest recovery point, if it differs from the one before only in its position, and is not written yet.
    heard: Option<Seal>,
    /// The newest recovery point that is written, if it is not durable yet.
    unsynced_point: Option<RecoveryPoint>,
    /// The blocks that the unsealed writes touch, if those writes are a catch-up.
    catch_up: Option<BlockBitmap>,
    /// Where the last durable recovery point ends, or the writes at a later checkpoint inside a catch-up.
    /// A log that ends before this place is damaged.
    saved: Option<JournalOffset>,
    /// How much may be unfolded before the stream has to wait. See [`StandbyLog::is_fold_overdue`].
    unfolded_bytes_max: u64,
    tail: TailStarts,
    /// Where the tail of the last durable recovery point starts. Its segment cannot retire.
    durable_tail: Option<JournalOffset>,
}

fn new_segment(
    files: &[Arc<dyn File>; 2],
    salt: u64,
    number: u64,
    marks: Marks,
) -> Arc<Segment<LogFile>> {
    Arc::new(Segment {
        number,
        progress: Default::default(),
        marks,
        file: LogFile::new(
            &files[usize::from(number % 2 == 1)],
            salt.wrapping_add(number),
        ),
    })
}

impl StandbyLog {
    pub(super) fn create(directory: &dyn Directory, size_bytes: u64) -> io::Result<Self> {
        let [even, odd] = LOG_FILES.map(|name| directory.create(Path::new(name)));
        let files = [even?, odd?];
        directory.sync()?;
        let salt = directory.salt()?;
        let mut limits = directory.limits();
        limits.segment_bytes = (limits.segment_bytes)
            .min((directory.free_bytes()? / SEGMENTS_PER_FREE_SPACE).max(SEGMENT_BYTES_MIN));
        Ok(Self::new(directory, files, salt, 0, limits, size_bytes))
    }

    fn new(
        directory: &dyn Directory,
        files: [Arc<dyn File>; 2],
        salt: u64,
        first: u64,
        mut limits: Limits,
        size: u64,
    ) -> Self {
        let share_bytes = (size / SEGMENTS_PER_DISK).max(SEGMENT_BYTES_MIN);
        limits.segment_bytes = limits.segment_bytes.min(share_bytes);
        limits.unsynced_bytes = limits.unsynced_bytes.min(2 * share_bytes);
        limits.log_step_bytes =
            (limits.log_step_bytes.min(share_bytes)).next_multiple_of(BLOCK_BYTES);
        Self {
            current: new_segment(&files, salt, first, Marks::default()),
            files,
            salt,
            limits,
            hashing: Hashing::Apart,
            size_bytes: size,
            older: None,
            end: End::default(),
            buffer: LogBuffer::create(directory),
            prepared_bytes: 0,
            sealed_bytes: 0,
            unwritten: Vec::new(),
            heard: None,
            unsynced_point: None,
            catch_up: None,
            saved: None,
            unfolded_bytes_max: 0,
            tail: TailStarts::default(),
            durable_tail: None,
        }
    }

    /// Writes the frames that an earlier writer has left in the log's buffer to their file. Returns `false` if
    /// any may have been lost. Call this before [`StandbyLog::open`], which empties the buffer.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn save_buffer(
        directory: &dyn Directory,
        salt: u64,
        first: u64,
    ) -> io::Result<bool> {
        let Some(remains) = Remains::read(directory)? else {
            return Ok(false);
        };
        if remains.frames.is_empty() {
            return Ok(true);
        }
        let mut numbers = first..=first.saturating_add(1);
        let Some(number) = numbers.find(|it| remains.belong_to(salt.wrapping_add(*it))) else {
            return Ok(false);
        };
        let file = directory.open(Path::new(LOG_FILES[usize::from(number % 2 == 1)]))?;
        let file = file.ok_or(Corruption::JournalMissing)?;
        file.claim()?;
        let write = Operation::write(remains.offset, remains.frames);
        let written = block_on(file.submit(write)).inspect_err(
            |error| tracing::warn!(%error, "cannot save a standby's unflushed writes"),
        );
        Ok(written.is_ok())
    }

    /// Opens the segments from `first` on, with all their recovery points durable and unfolded.
    /// Nothing may be appended before [`StandbyLog::rewind_to_checkpoint`] has returned true.
    pub(super) fn open(
        directory: &dyn Directory,
        size_bytes: u64,
        salt: u64,
        first: u64,
        saved: Option<JournalOffset>,
    ) -> io::Result<Self> {
        let [even, odd] = LOG_FILES.map(|name| {
            let file = directory.open(Path::new(name))?;
            file.ok_or_else(|| io::Error::from(Corruption::JournalMissing))
        });
        let mut log = Self::new(
            directory,
            [even?, odd?],
            salt,
            first,
            directory.limits(),
            size_bytes,
        );
        log.saved = saved;
        log.end = log.recover(&Arc::clone(&log.current))?;
        let next = log.next_segment();
        let next_end = log.recover(&next)?;
        if next_end.offset > 0 {
            if next_end.follows != log.end.checksum() {
                return Err(Corruption::DamagedLog {
                    offset: log.end.offset,
                }
                .into());
            }
            log.end = next_end;
            log.older = Some(std::mem::replace(&mut log.current, next));
        }
        log.sealed_bytes = log.current.unfolded().end;
        Ok(log)
    }

    /// Finds the recovery points that an earlier writer has left in `segment`.
    fn recover(&mut self, segment: &Segment<LogFile>) -> io::Result<End> {
        let progress = &mut *segment.progress.lock();
        let end = segment.file.recover(|head| {
            if !head.header.note.is_empty() {
                let seal: Seal = postcard::from_bytes(&head.header.note)
                    .or(Err(Corruption::ImpossibleJournalWrite))?;
                self.tail
                    .follow(seal, segment.place(progress.durable_bytes));
                (progress.point, progress.durable_bytes) = (Some(seal.point), head.end);
            }
            Ok(())
        })?;
        match self.saved {
            Some(saved) if saved.segment == segment.number && saved.bytes > end.offset => {
                Err(Corruption::DamagedLog { offset: end.offset }.into())
            }
            _ => Ok(end),
        }
    }

    /// Returns what the state file must say for [`StandbyLog::open`] to find this log.
    pub(super) fn staging(&self) -> Staging {
        Staging::Log {
            salt: self.salt,
            first: self.oldest_segment().number,
            saved: self.saved,
        }
    }

    /// Returns the name of the file that takes records, if the drive has refused one.
    pub(super) fn refused_file(&self) -> Option<&'static str> {
        let name = LOG_FILES[usize::from(self.current.number % 2 == 1)];
        self.current.file.is_refused.load(Relaxed).then_some(name)
    }

    /// Returns the segments that have not been retired, oldest first.
    fn segments(&self) -> impl Iterator<Item = &Arc<Segment<LogFile>>> {
        self.older.iter().chain([&self.current])
    }

    /// Returns those segments, each with the offset at which its last durable recovery point ends.
    pub(super) fn durable_ends(&self) -> Vec<(Arc<Segment>, u64)> {
        let ends = self
            .segments()
            .map(|it| (Arc::clone(it) as _, it.unfolded().end));
        ends.collect()
    }

    pub(super) fn oldest_segment(&self) -> Arc<Segment> {
        Arc::clone(self.older.as_ref().unwrap_or(&self.current)) as _
    }

    /// Returns the newest durable recovery point in the segments that have not been retired.
    pub(super) fn durable_point(&self) -> Option<RecoveryPoint> {
        (self.segments().filter_map(|it| it.progress.lock().point)).last()
    }

    /// Returns the size of the durable recovery points that are not in the image yet.
    pub(super) fn foldable_bytes(&self) -> u64 {
        let unfolded = self.segments().map(|segment| segment.unfolded());
        unfolded.map(|bytes| bytes.end - bytes.start).sum()
    }

    /// Returns the size of all the records that are not in the image yet.
    pub(super) fn unfolded_bytes(&self) -> u64 {
        self.foldable_bytes()
            + (self.end.offset - self.current.unfolded().end)
            + self.unwritten_bytes()
    }

    /// Whether there is anything to fold, or a segment to retire.
    pub(super) fn needs_folding(&self) -> bool {
        self.can_retire() || self.foldable_bytes() > 0
    }

    pub(super) fn has_much_to_fold(&self) -> bool {
        self.can_retire()
            || 4 * self.foldable_bytes() >= self.limits.fold_bytes.min(self.limits.segment_bytes)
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

    fn unwritten_bytes(&self) -> u64 {
        self.unwritten
            .iter()
            .map(|it| it.payload().len() as u64)
            .sum()
    }

    /// Returns the tail of the newest recovery point, which must be durable, and forgets it.
    pub(super) fn take_tail(&mut self) -> io::Result<Option<Tail>> {
        let Some((start, position)) = self.tail.start().zip(self.tail.end()) else {
            return Ok(None);
        };
        let mut tail = Tail {
            position,
            ..Tail::default()
        };
        for segment in self.segments().filter(|it| it.number >= start.segment) {
            let records = start.max(segment.place(0)).bytes..segment.unfolded().end;
            self.visit_bytes(segment, records, |bytes| tail.bytes.insert(bytes))?;
        }
        (self.tail, self.durable_tail) = Default::default();
        Ok(Some(tail))
    }

    /// Reads from the drive which bytes `records` change.
    fn visit_bytes(
        &self,
        segment: &Segment<LogFile>,
        mut records: ByteRange,
        mut visit: impl FnMut(ByteRange),
    ) -> io::Result<()> {
        let stored = new_segment(&self.files, self.salt, segment.number, Marks::default());
        while !records.is_empty() {
            let writes = stored.read(&mut records, self.limits.fold_bytes, self.size_bytes)?;
            writes.iter().for_each(|write| visit(write.bytes()));
        }
        Ok(())
    }

    pub(super) fn has_unsealed_writes(&self) -> bool {
        self.unsealed_bytes() > 0 || !self.unwritten.is_empty()
    }

    /// Returns the current segment, and its records that belong to no recovery point.
    pub(super) fn unsealed(&self) -> (&Segment, ByteRange) {
        (&*self.current, self.sealed_bytes..self.end.offset)
    }

    /// Lets the next recovery point have any length, and checkpoints inside it.
    pub(super) fn begin_catch_up(&mut self) -> io::Result<()> {
        let blocks = block_count(self.size_bytes);
        self.catch_up
            .get_or_insert_with(|| BlockBitmap::new(blocks));
        self.write_unsealed()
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
        touched_bytes.min(self.unsealed_bytes())
    }

    /// Returns the space that the writes since the last recovery point take.
    pub(super) fn unsealed_bytes(&self) -> u64 {
        self.end.offset - self.sealed_bytes + self.unwritten_bytes()
    }

    /// Whether most of a long catch-up consists of data that it has since overwritten.
    pub(super) fn is_catch_up_wasteful(&self) -> bool {
        let bytes_max = 2 * self.catch_up_distinct_bytes() + self.limits.catch_up_slack_bytes;
        self.is_catching_up() && self.unsealed_bytes() > bytes_max
    }

    pub(super) fn push(&mut self, writes: Vec<WriteOp>) -> io::Result<()> {
        if let Some(touched) = &self.catch_up {
            writes.iter().for_each(|write| touched.set(write.blocks()));
        }
        self.unwritten.extend(writes);
        // A catch-up's small writes share records too, or their frames would take several times their room.
        let is_enough = match self.is_catching_up() {
            true => self.unwritten_bytes() >= RECORD_BYTES_MAX.min(self.limits.fold_bytes),
            false => self.unwritten_bytes() > self.limits.fold_bytes,
        };
        if is_enough || self.unwritten.len() >= RECORD_WRITES_MAX {
            self.write_unsealed()?;
        }
        match self.unsealed_bytes() {
            bytes if bytes > POINT_BYTES_MAX && !self.is_catching_up() => {
                Err(VolumeError::PointTooLarge { bytes }.into())
            }
            _ => Ok(()),
        }
    }

    /// Writes the newest writes without waiting for their recovery point.
    pub(super) fn write_unsealed(&mut self) -> io::Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        self.write_heard()?;
        let records = drafts_of(std::mem::take(&mut self.unwritten), self.hashing);
        self.append(records, false)
    }

    fn write_heard(&mut self) -> io::Result<()> {
        (self.heard).map_or(Ok(()), |seal| self.write_sealed(Vec::new(), seal))
    }

    fn write_sealed(&mut self, writes: Vec<WriteOp>, seal: Seal) -> io::Result<()> {
        let mut records = drafts_of(writes, self.hashing);
        let last = records.last_mut().expect("there is at least one");
        last.record.header.note = postcard::to_stdvec(&seal).map_err(VolumeError::Encoding)?;
        // Only a standby that guests wait for has a tail.
        let is_awaited = seal.end() > seal.point.position;
        self.append(records, is_awaited)?;
        self.tail
            .follow(seal, self.current.place(self.sealed_bytes));
        self.sealed_bytes = self.end.offset;
        (self.unsynced_point, self.heard, self.catch_up) = (Some(seal.point), None, None);
        Ok(())
    }

    fn append(&mut self, records: Vec<Draft>, is_awaited: bool) -> io::Result<()> {
        // A catch-up may wait long for its end.
        let kept_end = match self.is_catching_up() {
            true => 0,
            false => {
                self.current.unfolded().start
                    + SLACK * self.limits.segment_bytes.min(self.limits.unsynced_bytes)
            }
        };
        self.current.file.append(
            &mut self.end,
            &mut self.buffer,
            records,
            kept_end,
            is_awaited,
        )
    }

    /// Notes that the writes so far make the disk equal to `cut`.
    pub(super) fn mark_cut(&mut self, cut: Cut, position: Position) -> io::Result<()> {
        self.write_unsealed()?;
        // A restart does not find a segment that is still empty, so it must not be named.
        let place = match &self.older {
            Some(older) if self.end.offset == 0 => older.place(older.unfolded().end),
            _ => self.current.place(self.end.offset),
        };
        let mut marks = self.current.marks.lock();
        if marks.len() < PINS_MAX {
            marks.push(Pin::new(cut, position, place));
        }
        Ok(())
    }

    /// Seals the writes so far, which from now on survive a crash of the agent. A position that merely moves up within
    /// the tail is left for the next record, so that a commit takes only one.
    pub(super) fn seal(&mut self, seal: Seal) -> io::Result<()> {
        if self.has_unsealed_writes()
            || self.is_catching_up()
            || self.tail.end() != Some(seal.end())
        {
            let writes = std::mem::take(&mut self.unwritten);
            return self.write_sealed(writes, seal);
        }
        self.heard = Some(seal);
        Ok(())
    }

    /// Returns the newest recovery point that is written and not durable.
    pub(super) fn unsynced_point(&self) -> Option<RecoveryPoint> {
        self.unsynced_point
    }

    /// Whether so much is unsynced that folding should not wait for it any longer.
    pub(super) fn is_sync_due(&self) -> bool {
        self.end.offset - self.end.synced_bytes > self.limits.unsynced_bytes
    }

    /// Makes the sealed recovery points durable, if they are not yet.
    pub(super) fn sync_points(&mut self) -> io::Result<()> {
        self.write_heard()?;
        self.sync_sealed_writes(|| ())?;
        self.buffer.shrink_if_unused();
        Ok(())
    }

    /// Like [`StandbyLog::sync_points`], but the newest position may stay in memory.
    pub(super) fn sync_sealed_writes(&mut self, meanwhile: impl FnOnce()) -> io::Result<()> {
        self.unsynced_point.map_or(Ok(()), |_| self.sync(meanwhile))
    }

    /// Makes all records durable, so that the sealed ones may be folded, and starts a new segment if
    /// one is due.
    fn sync(&mut self, meanwhile: impl FnOnce()) -> io::Result<()> {
        if self.unsynced_point.is_some() {
            crash::point("point-before-sync");
        }
        let is_awaited = self.tail.end().is_some();
        (self.current.file).sync(self.end, &mut self.buffer, is_awaited, meanwhile)?;
        self.prepare_for_small_syncs()?;
        self.end.synced_bytes = self.end.offset;
        let Some(point) = self.unsynced_point.take() else {
            return Ok(());
        };
        let mut progress = self.current.progress.lock();
        progress.point = Some(point);
        progress.durable_bytes = self.sealed_bytes;
        drop(progress);
        self.saved = Some(self.current.place(self.sealed_bytes));
        self.durable_tail = self.tail.start();
        self.rotate_if_due();
        Ok(())
    }

    /// Keeps zeroes ahead of a guest that flushes every few writes.
    fn prepare_for_small_syncs(&mut self) -> io::Result<()> {
        let End {
            offset,
            synced_bytes,
            ..
        } = self.end;
        let step_bytes = self.limits.log_step_bytes;
        let ends_here = offset >= self.limits.segment_bytes && self.older.is_none();
        if offset - synced_bytes <= step_bytes / 4
            && self.prepared_bytes < offset + step_bytes / 4
            && !ends_here
        {
            // Each step costs a commit a turn of the file system's journal, so they grow with the segment.
            let left_bytes = self.limits.segment_bytes.saturating_sub(offset);
            let steps = (offset.min(left_bytes / 2) / step_bytes).clamp(1, STEPS_AT_ONCE_MAX);
            self.prepared_bytes = self.current.file.prepare(offset, steps * step_bytes)?;
        }
        Ok(())
    }

    /// Starts a segment in the other file, if that is free and the current segment is long enough
    /// and ends with a durable recovery point.
    fn rotate_if_due(&mut self) {
        let is_full = self.end.offset >= self.limits.segment_bytes;
        let is_at_point = self.end.offset == self.sealed_bytes && self.unsynced_point.is_none();
        if is_full && is_at_point && self.older.is_none() {
            let next = self.next_segment();
            self.older = Some(std::mem::replace(&mut self.current, next));
            self.end = End {
                follows: self.end.checksum(),
                ..End::default()
            };
            (self.sealed_bytes, self.prepared_bytes) = (0, 0);
        }
    }

    /// Makes the catch-up so far durable. It survives a restart once [`StandbyLog::staging`] is stored.
    pub(super) fn save_catch_up(&mut self) -> io::Result<()> {
        self.write_unsealed()?;
        self.sync(|| ())?;
        self.saved = Some(self.current.place(self.end.offset));
        Ok(())
    }

    /// Forgets the checkpoints inside an unfinished catch-up, so that [`StandbyLog::rewind`] drops all of
    /// it. [`StandbyLog::staging`] must be stored before that.
    pub(super) fn forget_catch_up(&mut self) {
        self.saved = self.saved.min(Some(self.current.place(self.sealed_bytes)));
    }

    /// Drops the writes after the last checkpoint of an unfinished catch-up. Returns false, and does
    /// nothing, if there is no such checkpoint. All recovery points must be durable.
    pub(super) fn rewind_to_checkpoint(&mut self) -> io::Result<bool> {
        let is_unsealed = |saved: &JournalOffset| {
            saved.segment == self.current.number && saved.bytes > self.sealed_bytes
        };
        let Some(JournalOffset { bytes, .. }) = self.saved.filter(is_unsealed) else {
            return Ok(false);
        };
        self.truncate(bytes)?;
        if self.catch_up.is_none() {
            let touched = BlockBitmap::new(block_count(self.size_bytes));
            self.visit_bytes(&self.current, self.sealed_bytes..bytes, |written| {
                touched.set(BlockRange::covering(written))
            })?;
            self.catch_up = Some(touched);
        }
        Ok(true)
    }

    /// Drops the writes that neither a recovery point nor a checkpoint covers. All recovery points
    /// must be durable.
    pub(super) fn rewind(&mut self) -> io::Result<()> {
        self.unwritten.clear();
        if !self.rewind_to_checkpoint()? {
            self.catch_up = None;
            if self.has_unsealed_writes() {
                self.truncate(self.sealed_bytes)?;
            }
        }
        Ok(())
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        (self.current.marks.lock()).retain(|mark| mark.place <= self.current.place(bytes));
        self.current.file.truncate(bytes)?;
        (self.end.offset, self.end.synced_bytes, self.prepared_bytes) = (bytes, bytes, bytes);
        Ok(())
    }

    /// Whether the older segment has been folded, so that a sync of the image would let it retire.
    pub(super) fn can_retire(&self) -> bool {
        self.older.as_ref().is_some_and(|older| {
            let holds_tail = self
                .durable_tail
                .is_some_and(|it| it.segment == older.number);
            older.unfolded().is_empty() && !holds_tail
        })
    }

    /// Forgets the older segment, whose writes must be durable in the image, and which must hold none of the
    /// tail. `store` must durably record the segment's last recovery point and the new staging.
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
        if progress.durable_bytes > SLACK * self.limits.segment_bytes {
            older.file.file.set_length(0)?;
        }
        // A guest that has fallen idle brings no further point to free a long segment.
        self.rotate_if_due();
        Ok(())
    }

    fn next_segment(&self) -> Arc<Segment<LogFile>> {
        let number = self.current.number.saturating_add(1);
        new_segment(
            &self.files,
            self.salt,
            number,
            Arc::clone(&self.current.marks),
        )
    }
}
