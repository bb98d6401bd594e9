//! A sync standby's *tail*, which is the writes that it holds beyond its position.
//!
//! While guests wait for a standby, the owner sends each write before it has logged it. If the owner then loses power,
//! it may lose such a write and not know that the standby has it. So a position names only what the owner has logged,
//! and every stream starts by sending the blocks of the tail again. [`tidewater_ownership::TailTrust`] leads to the
//! rules for a tail that may hold flushed writes.
//!
//! The tail is simply the end of the standby's log. When the log has to go, a file lists its blocks.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_bitmap::RangeSet;
use tidewater_ownership::{Position, Sequence};

use crate::error::{Corruption, VolumeError};
use crate::state::{JournalOffset, RecoveryPoint};
use crate::storage::{Directory, Reader, Writer};
use crate::units::{BlockSet, ByteRange, Runs};

pub(super) const TAIL_FILE: &str = "early";
const DRAFT_FILE: &str = "early.new";
/// The file is always made anew and holds no data of a guest, so its salt need not be random.
const SALT: u64 = u64::from_le_bytes(*b"tideerly");

/// The note of a record that ends a recovery point.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Seal {
    pub point: RecoveryPoint,
    /// The newest batch of which the point may hold writes.
    pub through: Sequence,
}

impl Seal {
    pub(super) fn end(self) -> Position {
        Position {
            sequence: self.through,
            ..self.point.position
        }
    }
}

/// Where each batch of the tail starts in the log, oldest first.
#[derive(Debug, Default)]
pub(super) struct TailStarts(VecDeque<(Position, JournalOffset)>);

impl TailStarts {
    /// An owner has only a few batches that are not logged. Any more share the start of an earlier one.
    const COUNT_MAX: usize = 64;

    /// Takes in the next recovery point, whose records begin at `start`.
    pub(super) fn follow(&mut self, seal: Seal, start: JournalOffset) {
        let is_full = self.0.len() == Self::COUNT_MAX;
        match self.0.back_mut() {
            Some((last, _)) if is_full || *last >= seal.end() => *last = seal.end().max(*last),
            _ => self.0.push_back((seal.end(), start)),
        }
        self.0.retain(|(batch, _)| *batch > seal.point.position);
    }

    pub(super) fn start(&self) -> Option<JournalOffset> {
        Some(self.0.front()?.1)
    }

    pub(super) fn end(&self) -> Option<Position> {
        Some(self.0.back()?.0)
    }
}

/// What a standby holds beyond its position.
#[derive(Debug, Default)]
pub struct Tail {
    /// The newest batch of which it may hold writes.
    pub position: Position,
    /// The bytes of those writes, and perhaps others.
    pub bytes: RangeSet,
}

impl Tail {
    /// Returns the blocks that hold those bytes.
    pub fn blocks(&self) -> BlockSet {
        BlockSet::covering(&self.bytes)
    }

    /// Adds the tail that is in the file, if there is one.
    pub(super) fn add_stored(&mut self, directory: &dyn Directory) -> io::Result<()> {
        let Some(file) = directory.open(Path::new(TAIL_FILE))? else {
            return Ok(());
        };
        let record = Reader::new(file, SALT).read::<Runs>()?;
        let (runs, payload) = record.ok_or(Corruption::DamagedLog { offset: 0 })?;
        // Before format 5 there was no payload, and no flush rested on a tail.
        let (position, bytes) = postcard::take_from_bytes(&payload).unwrap_or_default();
        self.position = self.position.max(position);
        match postcard::from_bytes::<Vec<ByteRange>>(bytes) {
            Ok(bytes) => self.bytes.extend(bytes),
            Err(_) => (self.bytes).extend(runs.iter().map(|run| run.to_bytes(u64::MAX))),
        }
        Ok(())
    }

    /// Replaces the file, atomically and durably.
    pub(super) fn store(&self, directory: &dyn Directory) -> io::Result<()> {
        let runs = Runs::from_iter(self.blocks().iter());
        let payload = postcard::to_stdvec(&(self.position, Vec::from_iter(self.bytes.iter())))
            .map_err(VolumeError::Encoding)?;
        directory
            .reserve()
            .spend((size_of_val(&runs[..]) + payload.len()) as u64, || {
                let mut writer = Writer::new(directory.create(Path::new(DRAFT_FILE))?, SALT);
                writer.append(&runs, &payload)?;
                writer.sync()?;
                directory.rename(Path::new(DRAFT_FILE), Path::new(TAIL_FILE))
            })?;
        directory.sync()
    }
}
