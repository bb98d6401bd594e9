//! The journal, in which a standby that is keeping up stages writes and recovery points, in order.
//!
//! The journal is divided into segments, which alternate between two files. One file takes records
//! while the image is being synced. After that sync the other file's segment is *retired*, and may
//! be overwritten.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::snapshot::CopyOnWriteImage;
use crate::crash;
use crate::error::{Corruption, VolumeError};
use crate::state::RecoveryPoint;
use crate::storage::{Directory, File, Reader, Writer, sync_and_evict};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

pub(super) const JOURNAL_FILES: [&str; 2] = ["journal.0", "journal.1"];

/// Bounds the memory that one recovery point's writes can take. It is four times the limit of a
/// sender's mirror queue, so only a faulty sender or a damaged file exceeds it.
const POINT_BYTES_MAX: u64 = 256 << 20;

/// One record of the journal.
#[derive(Debug, Serialize, Deserialize)]
enum Entry {
    /// A write to these bytes. The record's payload is its data, or is empty for zeroes.
    Write(ByteRange),
    /// Seals the writes since the previous recovery point.
    Point(RecoveryPoint),
}

/// The journal's files, and a copy in memory of the writes that are not in the image yet.
#[derive(Debug)]
pub(super) struct Journal {
    files: [Arc<dyn File>; 2],
    salt: u64,
    segment: u64,
    writer: Writer,
    /// The writes that are not in the image yet, oldest first.
    writes: Vec<WriteOp>,
    cost_bytes: u64,
    /// The newest recovery point that is not in the image yet, and how many of `writes` belong to
    /// it.
    sealed: Option<(RecoveryPoint, usize)>,
}

fn file_index(segment: u64) -> usize {
    usize::from(segment % 2 == 1)
}

impl Journal {
    pub(super) fn create(directory: &dyn Directory, salt: u64) -> io::Result<Self> {
        let [even, odd] = JOURNAL_FILES.map(|name| directory.create(Path::new(name)));
        let files = [even?, odd?];
        directory.sync()?;
        let writer = Writer::new(Arc::clone(&files[0]), salt);
        Ok(Self {
            files,
            salt,
            segment: 0,
            writer,
            writes: Vec::new(),
            cost_bytes: 0,
            sealed: None,
        })
    }

    /// Applies every sealed recovery point from segment `first` on to the image, and returns the
    /// last.
    pub(super) fn replay(
        directory: &dyn Directory,
        salt: u64,
        first: u64,
        image: &mut CopyOnWriteImage,
    ) -> io::Result<Option<RecoveryPoint>> {
        let mut last = None;
        for segment in [first, first.saturating_add(1)] {
            let file = directory.open(Path::new(JOURNAL_FILES[file_index(segment)]))?;
            let file = file.ok_or(Corruption::JournalMissing)?;
            // Nothing is applied unless it could be applied again after a power cut.
            sync_and_evict(&*file)?;
            let salt = salt.wrapping_add(segment);
            Reader::new(Arc::clone(&file), salt).seal::<Entry>()?;
            let mut reader = Reader::new(file, salt);
            let mut writes = Vec::new();
            let mut cost_bytes = 0;
            while let Some((entry, payload)) = reader.read()? {
                match entry {
                    Entry::Write(bytes) => {
                        let write = writes.push_mut(
                            WriteOp::from_record(bytes, payload)
                                .ok_or(Corruption::ImpossibleJournalWrite)?,
                        );
                        cost_bytes += write.cost_bytes();
                        if write.bytes().end > image.image.size_bytes()
                            || cost_bytes > POINT_BYTES_MAX
                        {
                            return Err(Corruption::ImpossibleJournalWrite.into());
                        }
                    }
                    Entry::Point(point) => {
                        writes.drain(..).try_for_each(|write| image.apply(&write))?;
                        last = Some(point);
                        cost_bytes = 0;
                    }
                }
            }
        }
        Ok(last)
    }

    pub(super) fn salt(&self) -> u64 {
        self.salt
    }

    pub(super) fn segment(&self) -> u64 {
        self.segment
    }

    pub(super) fn segment_bytes(&self) -> u64 {
        self.writer.length()
    }

    /// Returns the cost of the writes that are not in the image yet.
    pub(super) fn unapplied_bytes(&self) -> u64 {
        self.cost_bytes
    }

    pub(super) fn has_unsealed_writes(&self) -> bool {
        self.writes.len() > self.sealed.map_or(0, |(_, count)| count)
    }

    pub(super) fn push(&mut self, write: WriteOp) -> io::Result<()> {
        let bytes = self.cost_bytes + write.cost_bytes();
        if bytes > POINT_BYTES_MAX {
            return Err(VolumeError::PointTooLarge { bytes }.into());
        }
        self.writer
            .append(&Entry::Write(write.bytes()), write.payload())?;
        self.cost_bytes += write.cost_bytes();
        self.writes.push(write);
        Ok(())
    }

    /// Seals the writes so far as `point`, which from now on survives a crash of the agent.
    pub(super) fn seal_point(&mut self, point: RecoveryPoint) -> io::Result<()> {
        self.writer.append(&Entry::Point(point), &[])?;
        self.sealed = Some((point, self.writes.len()));
        Ok(())
    }

    /// Makes the sealed recovery points durable, applies them to the image, and returns the last.
    pub(super) fn apply_to_image(
        &mut self,
        image: &mut CopyOnWriteImage,
    ) -> io::Result<Option<RecoveryPoint>> {
        let Some((point, count)) = self.sealed else {
            return Ok(None);
        };
        crash::point("point-before-sync");
        self.writer.sync()?;
        for write in &self.writes[..count] {
            image.apply(write)?;
            crash::point("point-while-folding");
        }
        self.cost_bytes -= self
            .writes
            .drain(..count)
            .map(|write| write.cost_bytes())
            .sum::<u64>();
        self.sealed = None;
        Ok(Some(point))
    }

    /// Starts a segment in the other file, whose segment must have been retired. Every write must
    /// have been applied to the image.
    pub(super) fn rotate(&mut self) {
        assert!(self.writes.is_empty(), "a point would span two segments");
        self.segment += 1;
        let file = Arc::clone(&self.files[file_index(self.segment)]);
        self.writer = Writer::new(file, self.salt.wrapping_add(self.segment));
    }
}
