//! The log, which makes a group of writes durable with one write to the drive.
//!
//! It is a ring of numbered [`Record`]s in a file whose blocks have all been written before, so that an
//! append never waits for the file system's journal. The image gets the writes later. A record is
//! *settled* once recovery no longer needs it, and each record says which were settled when it was
//! written. So nothing else has to say where the log starts:
//!
//! ```text
//! | receipts | 14, settled 11 | 15, settled 11 | free | 11 | 12, settled 9 | 13, settled 9 |
//! ```
//!
//! Here [`read`] finds 15 to be the newest, and returns 12 to 15. Two rules make it safe to replay those:
//!
//! - A record's place is used again only once a durable record has called it settled.
//! - A record without data overlaps no unsettled one with data, which would be replayed over its writes.
//!
//! The [`stamped`] sectors tell a torn record from a damaged one, and a [`receipt`] shows one that the drive has dropped.

mod data_sum;
pub(crate) mod frame;
mod reader;
mod receipt;
mod record;
mod stamped;

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_bitmap::RangeSet;
use tidewater_ownership::Sequence;

pub(crate) use self::data_sum::{DataSum, Hashing, blocks_of, checksums};
use self::frame::{Link, Parity};
pub use self::reader::{Found, read};
pub(crate) use self::reader::{blocks_after, read_whole};
pub use self::record::{Record, RecordHeader};
use self::stamped::Extent;
use crate::storage::{
    Directory, File, Operation, block_on, is_media_error, reuse_or_create, set_log_aside_if_bad,
};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory, pieces};

/// The file is filled this much at a time, which is what a guest's request may have to wait behind.
const FILL_BYTES: u64 = 1 << 20;

/// How a log lays out its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// In [`stamped`] sectors.
    Stamped,
    /// In the [`frame`]s that version 11 reads. Each append then waits for a receipt too.
    Framed,
}

/// What a new [`Log`] begins with.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// How the log lays out its records.
    pub form: Form,
    /// It differs each time that the file is started over.
    pub salt: u64,
    /// The log's records will follow this one.
    pub after: Sequence,
    /// The least length of the file.
    pub bytes: u64,
    /// The [`Log::stamped_bytes`] of the log that has just had the file, which need not be filled again.
    pub stamped_bytes: u64,
}

/// A log that is open for appending.
#[derive(Debug)]
pub struct Log {
    file: Arc<dyn File>,
    form: Form,
    length: u64,
    /// How far the next frame may reach. A stamped log grows only once a record has told its reader so.
    ring_end: u64,
    /// The link of the next frame, apart from its offset.
    link: Link,
    /// The frames that must not be overwritten, oldest first. There is always one.
    kept: VecDeque<Kept>,
    /// Whether a write has failed or was cancelled, so that nobody knows how the log ends.
    is_broken: bool,
}

#[derive(Debug)]
struct Kept {
    sequence: Sequence,
    frame: ByteRange,
    /// The bytes of the disk that a replay of the record would write.
    replayed: Vec<ByteRange>,
}

/// More room for a [`Log`], which can be prepared while that takes records.
#[derive(Debug)]
pub struct Growth {
    file: Arc<dyn File>,
    form: Form,
    added: ByteRange,
}

impl Form {
    /// Returns the room that `record` takes.
    pub fn frame_bytes(self, record: &Record) -> u64 {
        match self {
            Self::Stamped => stamped::frame_bytes(record),
            Self::Framed => frame::frame_bytes(record),
        }
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn fill(self, file: &Arc<dyn File>, bytes: ByteRange) -> io::Result<()> {
        pieces(bytes, FILL_BYTES).try_for_each(|piece| {
            let blank = match self {
                Self::Stamped => stamped::blank(&piece),
                Self::Framed => crate::storage::zeroes(in_memory(piece.end - piece.start)).freeze(),
            };
            block_on(Arc::clone(file).submit(Operation::write(piece.start, blank))).map(drop)
        })
    }
}

impl Log {
    /// Starts the file `name` over. The log's records count once the caller has synced the directory and stored the
    /// salt. It blocks.
    pub fn create(directory: &dyn Directory, name: &Path, start: Start) -> io::Result<Self> {
        let create = |start| {
            Self::start_over(reuse_or_create(directory, name)?, start)
                .inspect_err(|error| set_log_aside_if_bad(directory, name, error))
        };
        match create(start) {
            Err(error) if is_media_error(&error) => create(Start {
                stamped_bytes: 0,
                ..start
            }),
            created => created,
        }
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn start_over(file: Arc<dyn File>, start: Start) -> io::Result<Self> {
        let Start {
            form, salt, after, ..
        } = start;
        let mut old_bytes = file.length()?.min(reader::FILE_BYTES_MAX) / BLOCK_BYTES * BLOCK_BYTES;
        if form == Form::Stamped {
            old_bytes = old_bytes.min(start.stamped_bytes);
        }
        let length = start.bytes.next_multiple_of(BLOCK_BYTES).max(old_bytes);
        // The file is tried out once an append has met a bad sector.
        let is_suspect = (file.drive_cache()).is_some_and(|it| it.has_refused_write());
        form.fill(&file, if is_suspect { 0 } else { old_bytes }..length)?;

        // An empty record tells a new log from one that has lost all of its records.
        let first = Record::new(after, &[]);
        let frame = receipt::BYTES..receipt::BYTES + form.frame_bytes(&first);
        let mut log = Self {
            file,
            form,
            length,
            ring_end: length,
            link: Link {
                salt,
                offset: frame.start,
                settled: after,
                previous: 0,
            },
            kept: VecDeque::new(),
            is_broken: false,
        };
        let mut parts = log.encode(&first, &frame)?;
        parts.insert(0, receipt::encode(salt, after));
        block_on(Arc::clone(&log.file).submit(Operation::Write {
            offset: 0,
            parts,
            durably: false,
        }))?;
        log.file.sync()?;
        log.kept.push_back(Kept {
            sequence: after,
            frame,
            replayed: Vec::new(),
        });
        Ok(log)
    }

    /// Returns the size of the file.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns how the log lays out its records.
    pub fn form(&self) -> Form {
        self.form
    }

    /// Returns how much of the file is known to have stamps.
    pub fn stamped_bytes(&self) -> u64 {
        self.length * u64::from(self.form == Form::Stamped && !self.is_broken)
    }

    fn newest(&self) -> &Kept {
        self.kept.back().expect("the newest frame is kept")
    }

    /// Notes that recovery no longer needs the records up to `sequence`.
    pub fn settle(&mut self, sequence: Sequence) {
        self.link.settled = self.link.settled.max(sequence);
    }

    fn unsettled(&self) -> impl Iterator<Item = &Kept> {
        let settled = (self.kept).partition_point(|kept| kept.sequence <= self.link.settled);
        self.kept.range(settled..)
    }

    /// Whether the unsettled records take half of the ring, so that it is time to settle them.
    pub fn is_half_full(&self) -> bool {
        self.unsettled().next().is_some_and(|oldest| {
            let ring = self.length - receipt::BYTES;
            (oldest.frame.start + ring - self.newest().frame.end) % ring <= ring / 2
        })
    }

    /// Returns where the frame of `record` may go.
    fn place_for(&self, record: &Record) -> Option<ByteRange> {
        let (start, end) = (self.kept[0].frame.start, self.newest().frame.end);
        let free = match start < end {
            true => [end..self.ring_end, receipt::BYTES..start],
            false => [end..start, 0..0],
        };
        let bytes = self.form.frame_bytes(record);
        let room = free.iter().find(|room| room.start + bytes <= room.end)?;
        (!self.is_broken && !self.would_be_overwritten(record))
            .then_some(room.start..room.start + bytes)
    }

    /// Whether a replay would put older data over writes that `record` cannot put back.
    fn would_be_overwritten(&self, record: &Record) -> bool {
        let mut replayed = self.unsettled().flat_map(|kept| &kept.replayed).peekable();
        record.data().is_none() && replayed.peek().is_some() && {
            let written = RangeSet::from_iter(record.header.ranges());
            replayed.any(|bytes| written.overlapping(bytes.clone()).next().is_some())
        }
    }

    /// Returns the parts of the next frame, which has `record` and goes to `frame`.
    fn encode(&mut self, record: &Record, frame: &ByteRange) -> io::Result<Vec<Bytes>> {
        let Link { salt, settled, .. } = self.link;
        if self.form == Form::Stamped {
            self.ring_end = self.length;
            let ring_end = self.ring_end;
            let extent = Extent { settled, ring_end };
            return Ok(vec![stamped::encode(record, salt, frame, extent)?]);
        }
        self.link.offset = frame.start;
        let parts;
        (parts, self.link.previous) =
            frame::encode_sealed(record, Parity::of(record), self.link, &receipt::seal(salt))?;
        Ok(parts)
    }

    /// Makes `record` durable, on this thread's ring. Returns `false` if the log cannot
    /// take it until more has been settled, or at all.
    ///
    /// After an error, or if this is cancelled, the log takes no more records.
    pub async fn append(&mut self, record: &Record) -> io::Result<bool> {
        let Some(frame) = self.place_for(record) else {
            return Ok(false);
        };
        let sequence = record.header.sequence;
        assert_eq!(
            sequence,
            self.newest().sequence.next(),
            "no record is skipped"
        );
        let parts = self.encode(record, &frame)?;
        self.write(frame.start, parts).await?;
        if self.form == Form::Framed && record.data().is_some() {
            let receipt = receipt::encode(self.link.salt, sequence);
            self.write(0, vec![receipt]).await?;
        }

        let settled = self.link.settled;
        while (self.kept.pop_front_if(|kept| kept.sequence <= settled)).is_some() {}
        let replayed = record.header.ranges().filter(|_| record.data().is_some());
        self.kept.push_back(Kept {
            sequence,
            frame,
            replayed: replayed.collect(),
        });
        Ok(true)
    }

    /// Durably notes that the newest record is durable. An error has the same effect as one of [`Log::append`].
    pub async fn write_receipt(&mut self) -> io::Result<()> {
        if self.is_broken {
            return Ok(());
        }
        let receipt = receipt::encode(self.link.salt, self.newest().sequence);
        self.write(0, vec![receipt]).await
    }

    async fn write(&mut self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        let write = Operation::Write {
            offset,
            parts,
            durably: true,
        };
        self.is_broken = true;
        Arc::clone(&self.file).submit(write).await?;
        self.is_broken = false;
        Ok(())
    }

    /// Returns what would make the ring `bytes` long.
    pub fn growth(&self, bytes: u64) -> Growth {
        Growth {
            file: Arc::clone(&self.file),
            form: self.form,
            added: self.length..bytes.max(self.length).next_multiple_of(BLOCK_BYTES),
        }
    }

    /// Puts a prepared `growth` to use, unless it was meant for a log that this one has replaced.
    pub fn extend(&mut self, growth: &Growth) {
        if Arc::ptr_eq(&growth.file, &self.file) {
            self.length = self.length.max(growth.added.end);
        }
        if self.form == Form::Framed {
            self.ring_end = self.length;
        }
    }
}

impl Growth {
    /// Durably gives the file its new blocks. The log must not be started over or extended from the
    /// call of [`Log::growth`] until this returns. It blocks.
    pub fn prepare(&self) -> io::Result<()> {
        self.form.fill(&self.file, self.added.clone())?;
        self.file.sync()
    }
}
