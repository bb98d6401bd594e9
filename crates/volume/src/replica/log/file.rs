//! The file of one segment, which holds the same frames as an owner's log and is written directly.
//!
//! A frame's number is its offset, and it names as *settled* how much of the file was durable before it. That tells
//! an end which a power cut has torn from damage. All frames vouch for the length of the segment before theirs.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_device::{Buffer, give_way};
use tidewater_ownership::Sequence;

use super::buffer::{Frames, LogBuffer, Unwritten};
use super::draft::Draft;
use super::segment::{Records, Summed};
use crate::error::Corruption;
use crate::log::frame::{Head, Link, encode};
use crate::log::{DataSum, Record};
use crate::storage::{
    File, Operation, block_on, is_media_error, is_out_of_space, poll_ring, read_each_block,
    sync_and_evict, zeroes,
};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory, within};

/// A record holds at most this much data, in at most this many writes. Its frame then adds about 1%.
pub(super) const RECORD_BYTES_MAX: u64 = 1 << 20;
pub(super) const RECORD_WRITES_MAX: usize = 1024;
/// The head and the frame of such a record are shorter than these.
const HEAD_BYTES_MAX: u64 = 40 << 10;
const FRAME_BYTES_MAX: u64 = RECORD_BYTES_MAX + 3 * HEAD_BYTES_MAX;

#[derive(Debug)]
pub(super) struct LogFile {
    pub file: Arc<dyn File>,
    salt: u64,
    /// The unfolded records that are also in memory, oldest first. A standby that keeps up reads no other.
    recent: Mutex<VecDeque<(ByteRange, Record, Vec<DataSum>)>>,
    /// Whether the drive has refused a write to this file.
    pub is_refused: AtomicBool,
    writes: Waiter,
    syncs: Waiter,
}

/// Where a segment's next frame goes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct End {
    pub offset: u64,
    /// How much of the file is durable.
    pub synced_bytes: u64,
    /// The [`End::checksum`] of the segment before this one.
    pub follows: u32,
}

impl End {
    pub(super) fn checksum(self) -> u32 {
        crc_fast::crc32_iscsi(&self.offset.to_le_bytes())
    }
}

/// Waits for one kind of operation. It polls while a guest is waiting, if the last such operation was quick.
#[derive(Debug, Default)]
struct Waiter {
    was_quick: AtomicBool,
}

impl Waiter {
    /// Waking a thread takes up to a fifth of this (`journal/parallel-flush.md`).
    const POLL_MAX: Duration = Duration::from_micros(250);

    /// Calls `meanwhile` once the drive has been given its work.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn wait<T>(
        &self,
        is_awaited: bool,
        work: impl Future<Output = T>,
        meanwhile: impl FnOnce(),
    ) -> T {
        let (mut work, started) = (pin!(work), Instant::now());
        let polls = is_awaited && self.was_quick.load(Relaxed);
        let mut meanwhile = Some(meanwhile);
        let result = block_on(poll_fn(|context| {
            let polled = work.as_mut().poll(context);
            if let Some(meanwhile) = meanwhile.take() {
                poll_ring();
                meanwhile();
            }
            if polls && polled.is_pending() && started.elapsed() < Self::POLL_MAX && give_way() {
                poll_ring();
                context.waker().wake_by_ref();
            }
            polled
        }));
        self.was_quick
            .store(started.elapsed() < Self::POLL_MAX, Relaxed);
        result
    }
}

impl LogFile {
    pub(super) fn new(file: &Arc<dyn File>, salt: u64) -> Self {
        Self {
            file: Arc::clone(file),
            salt,
            recent: Mutex::default(),
            is_refused: false.into(),
            writes: Waiter::default(),
            syncs: Waiter::default(),
        }
    }

    /// Appends `records`, which then survive a crash of the agent. Those that end by `kept_end` stay in memory too.
    /// Those that a guest waits for go no further than `buffer`, while that has room.
    pub(super) fn append(
        &self,
        end: &mut End,
        buffer: &mut LogBuffer,
        records: Vec<Draft>,
        kept_end: u64,
        is_awaited: bool,
    ) -> io::Result<()> {
        let mut frames = Vec::new();
        for Draft {
            mut record,
            sums,
            parity,
        } in records
        {
            let offset = end.offset;
            record.header.sequence = Sequence(offset);
            let link = Link {
                salt: self.salt,
                offset,
                settled: Sequence(end.synced_bytes),
                previous: end.follows,
            };
            let (parts, _) = encode(&record, parity, link)?;
            end.offset += parts.iter().map(|part| part.len() as u64).sum::<u64>();
            let frame = offset..end.offset;
            if !(is_awaited && frames.is_empty() && buffer.hold(&frame, &parts)) {
                frames.push((frame.clone(), parts));
            }
            if end.offset <= kept_end {
                self.recent.lock().push_back((frame, record, sums));
            }
        }
        if frames.is_empty() {
            return Ok(());
        }
        buffer.drain(|held| self.write(held.into_iter().chain(frames), false, is_awaited, || ()))
    }

    /// Writes `frames`, for which nobody is waiting.
    pub(super) fn write_behind(&self, frames: &Unwritten) -> io::Result<()> {
        frames.write_with(|held| self.write(held, false, false, || ()))
    }

    /// Writes all of `frames` at once.
    fn write(
        &self,
        frames: impl IntoIterator<Item = Frames>,
        durably: bool,
        is_awaited: bool,
        meanwhile: impl FnOnce(),
    ) -> io::Result<()> {
        let mut end = 0;
        let writes = join_all(frames.into_iter().map(|(place, parts)| {
            end = place.end;
            Arc::clone(&self.file).submit(Operation::Write {
                offset: place.start,
                parts,
                durably,
            })
        }));
        let waiter = if durably { &self.syncs } else { &self.writes };
        (waiter.wait(is_awaited, writes, meanwhile).into_iter())
            .try_for_each(|result| result.map(drop))
            .inspect_err(|error| self.keep_blocks_if_bad(error, end))
    }

    /// A file system frees the blocks of a failed append, and would give the same ones to the next log.
    fn keep_blocks_if_bad(&self, error: &io::Error, end: u64) {
        if is_media_error(error) {
            self.is_refused.store(true, Relaxed);
            if let Err(error) = self.file.allocate(0..end) {
                tracing::debug!(%error, "cannot keep the blocks that have refused a write");
            }
        }
    }

    /// Makes everything before `end` durable. If `buffer` has all that is not, that takes one durable write.
    pub(super) fn sync(
        &self,
        end: End,
        buffer: &mut LogBuffer,
        is_awaited: bool,
        meanwhile: impl FnOnce(),
    ) -> io::Result<()> {
        let mut meanwhile = Some(meanwhile);
        buffer.drain(|held| {
            // A durable write does nothing for the frames that were written before it.
            let is_all = (held.as_ref()).is_some_and(|(place, _)| place.start == end.synced_bytes);
            let meanwhile = meanwhile.take_if(|_| is_all);
            self.write(held, is_all, is_awaited, || meanwhile.map_or((), |it| it()))
        })?;
        let Some(meanwhile) = meanwhile else {
            return Ok(());
        };
        self.syncs
            .wait(
                is_awaited,
                Arc::clone(&self.file).submit(Operation::Sync),
                meanwhile,
            )
            .map(drop)
    }

    /// Keeps zeroes written ahead of `offset`. A sync that lengthens the file would also wait for the file
    /// system's journal. Returns the file's length.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn prepare(&self, offset: u64, step_bytes: u64) -> io::Result<u64> {
        let length = self
            .file
            .length()?
            .next_multiple_of(BLOCK_BYTES)
            .max(offset);
        if length >= offset + step_bytes / 4 {
            return Ok(length);
        }
        let write = Operation::write(length, zeroes(in_memory(step_bytes)).freeze());
        match block_on(Arc::clone(&self.file).submit(write)) {
            // The records themselves may still fit.
            Err(error) if is_out_of_space(&error) => Ok(length),
            result => (result.map(|_| length + step_bytes))
                .inspect_err(|error| self.keep_blocks_if_bad(error, length + step_bytes)),
        }
    }

    /// Durably cuts the file off at `offset`, so that what followed cannot pass for the sequel of what is written next.
    pub(super) fn truncate(&self, offset: u64) -> io::Result<()> {
        self.recent.lock().retain(|(frame, ..)| frame.end <= offset);
        self.file.set_length(offset)?;
        self.file.sync()
    }

    /// Makes durable what an earlier writer has left, and shows `visit` the head of each whole record.
    pub(super) fn recover(
        &self,
        mut visit: impl FnMut(&Head) -> io::Result<()>,
    ) -> io::Result<End> {
        self.file.claim()?;
        // Nothing is folded unless it could be folded again after a power cut.
        sync_and_evict(&*self.file)?;
        let mut reader = Reader::new(self, self.file.length()?, FRAME_BYTES_MAX);
        let mut end = End::default();
        while let Some((head, _)) = reader.record_at(end.offset)? {
            visit(&head)?;
            end = End {
                offset: head.end,
                synced_bytes: head.end,
                follows: head.link.previous,
            };
        }
        let offset = end.offset;
        match reader.find_head(offset..reader.end, |link| link.settled.0 > offset)? {
            Some(_) => Err(Corruption::DamagedLog { offset }.into()),
            None => Ok(end),
        }
    }
}

impl Records for LogFile {
    fn salt(&self) -> Option<u64> {
        Some(self.salt)
    }

    fn read(&self, records: &mut ByteRange, bytes_max: u64) -> io::Result<Summed> {
        let mut reader = Reader::new(self, records.end, bytes_max);
        let mut read = Summed::default();
        let stop = records.end.min(records.start + bytes_max);
        while records.start < stop {
            let offset = records.start;
            let kept = self
                .recent
                .lock()
                .pop_front_if(|(frame, ..)| frame.start == offset);
            let found = match kept {
                Some((frame, record, sums)) => Some((frame.end, sums, record)),
                None => reader
                    .record_at(offset)?
                    .map(|(head, record)| (head.end, record.header.checksums().collect(), record)),
            };
            let (sums, record);
            (records.start, sums, record) = found.ok_or(Corruption::DamagedLog { offset })?;
            (read.writes).extend(record.writes().ok_or(Corruption::ImpossibleJournalWrite)?);
            read.sums.extend(sums);
        }
        Ok(read)
    }
}

/// Reads frames from the drive, in large pieces.
struct Reader<'a> {
    log: &'a LogFile,
    /// Nothing is read from this offset on.
    end: u64,
    step_bytes: u64,
    /// The part of the file that was read last, and its data, with zeroes for bad sectors.
    window: ByteRange,
    data: Bytes,
    /// The numbers of the blocks in the window that have a bad sector.
    unreadable: Vec<u64>,
}

impl<'a> Reader<'a> {
    fn new(log: &'a LogFile, end: u64, step_bytes: u64) -> Self {
        Self {
            log,
            end: end.next_multiple_of(BLOCK_BYTES),
            step_bytes: step_bytes.next_multiple_of(BLOCK_BYTES),
            window: 0..0,
            data: Bytes::new(),
            unreadable: Vec::new(),
        }
    }

    /// Returns as much of `bytes` as lies before the end.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn bytes(&mut self, bytes: ByteRange) -> io::Result<Bytes> {
        let bytes = bytes.start..bytes.end.min(self.end);
        if bytes.is_empty() {
            return Ok(Bytes::new());
        } else if bytes.start < self.window.start || bytes.end > self.window.end {
            let (file, window) = (
                &self.log.file,
                bytes.start..self.end.min(bytes.end + self.step_bytes),
            );
            let data;
            (data, self.unreadable) =
                match block_on(Arc::clone(file).submit(Operation::Read(window.clone()))) {
                    Err(error) if is_media_error(&error) => {
                        let mut data = Buffer::new(in_memory(window.end - window.start));
                        let unreadable = read_each_block(file, &mut data, window.start)?;
                        (data, unreadable)
                    }
                    data => (data?, Vec::new()),
                };
            (self.window, self.data) = (window, data.freeze());
        }
        Ok(self.data.slice(within(&bytes, self.window.start)))
    }

    /// Returns the first head that starts in `bytes` and `is_wanted`.
    fn find_head(
        &mut self,
        bytes: ByteRange,
        is_wanted: impl Fn(Link) -> bool,
    ) -> io::Result<Option<Head>> {
        for offset in (bytes.start..bytes.end.min(self.end)).step_by(in_memory(BLOCK_BYTES)) {
            let head = Head::parse(
                &self.bytes(offset..offset + HEAD_BYTES_MAX)?,
                offset,
                self.log.salt,
            );
            if let Some(head) = head.filter(|head| is_wanted(head.link)) {
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    /// Returns the record at `offset`, or `None` if there is no whole one. Bad sectors are never taken for that.
    fn record_at(&mut self, offset: u64) -> io::Result<Option<(Head, Record)>> {
        let mut frame = offset..offset + FRAME_BYTES_MAX;
        let head = self.find_head(frame.clone(), |link| link.offset == offset)?;
        let head = head.filter(|head| head.end <= frame.end);
        frame.end = head.as_ref().map_or(frame.end, |head| head.end);
        let bytes = self.bytes(frame.clone())?;
        let record = head.as_ref().and_then(|head| head.record(&bytes));
        // Where no frame has begun, only its first head would tell how far it reaches.
        let known = offset..head.as_ref().map_or(offset + 1, |head| head.end);
        let mut unreadable = self.unreadable.iter().map(|block| block * BLOCK_BYTES);
        match unreadable.find(|offset| record.is_none() && known.contains(offset)) {
            Some(offset) => Err(Corruption::BadSector { offset }.into()),
            None => Ok(head.zip(record)),
        }
    }
}
