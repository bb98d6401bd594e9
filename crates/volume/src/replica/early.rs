//! The blocks that a sync standby holds although its owner may have no durable record of them.
//!
//! While guests wait for a standby, the owner sends each write as soon as it is staged, without
//! waiting for its intent. Those are *early* writes. If the owner then loses power, it may lose such
//! a write and not know that the standby has it. Two rules make that safe:
//!
//! - **A recovery point never names a position that the owner has not logged.** It may hold later
//!   writes than its position says, so no sound owner is ever found to be behind its standby.
//! - **The standby lists the blocks of the writes beyond that position, for as long as it keeps the
//!   point.** Every stream starts by sending those blocks again.
//!
//! The list is rebuilt from the journal, which is not retired while it holds any of it. When the
//! journal has to go, the list moves to a file of its own.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::Sequence;

use crate::error::Corruption;
use crate::storage::{Directory, Reader, Writer};
use crate::units::{BlockRange, Runs};

pub(super) const EARLY_FILE: &str = "early";
const DRAFT_FILE: &str = "early.new";
/// The file is always made anew and holds no data of a guest, so its salt need not be random.
const SALT: u64 = u64::from_le_bytes(*b"tideerly");

/// Says of a recovery point that it may hold writes beyond its position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyWrites {
    /// The newest batch of which the point may hold writes.
    pub through: Sequence,
    /// The blocks of the early writes that have been sent since the previous point.
    pub blocks: Runs,
}

/// The early writes that are beyond the position of the newest recovery point, oldest first.
#[derive(Debug, Default)]
pub(super) struct EarlyList(VecDeque<EarlyWrites>);

impl EarlyList {
    /// Takes in the next recovery point, whose position has `sequence`.
    pub(super) fn follow(&mut self, sequence: Sequence, early: Option<EarlyWrites>) {
        let Some(early) = early else {
            return self.0.clear();
        };
        match self.0.back_mut() {
            Some(last) if last.through >= early.through => last.blocks.extend(early.blocks),
            _ if early.blocks.is_empty() => {}
            _ => self.0.push_back(early),
        }
        self.0.retain(|early| early.through > sequence);
    }

    /// Returns the newest batch that has writes in the list.
    pub(super) fn newest_batch(&self) -> Option<Sequence> {
        Some(self.0.back()?.through)
    }

    /// Whether the list still has the writes that it had when its newest batch was `sequence`.
    pub(super) fn has_writes_up_to(&self, sequence: Sequence) -> bool {
        self.0.iter().any(|early| early.through <= sequence)
    }

    pub(super) fn run_count(&self) -> usize {
        self.0.iter().map(|early| early.blocks.len()).sum()
    }

    pub(super) fn runs(&self) -> impl Iterator<Item = BlockRange> {
        self.0.iter().flat_map(|early| &early.blocks).copied()
    }
}

/// Returns the blocks in the list's file, or none if there is no such file.
pub(super) fn read(directory: &dyn Directory) -> io::Result<Runs> {
    let Some(file) = directory.open(Path::new(EARLY_FILE))? else {
        return Ok(Runs::new());
    };
    let record = Reader::new(file, SALT).read()?;
    Ok(record.ok_or(Corruption::DamagedLog { offset: 0 })?.0)
}

/// Replaces the list's file, atomically and durably.
pub(super) fn write(directory: &dyn Directory, blocks: &Runs) -> io::Result<()> {
    let bytes = size_of_val(&blocks[..]) as u64;
    directory.reserve().spend(bytes, || {
        let mut writer = Writer::new(directory.create(Path::new(DRAFT_FILE))?, SALT);
        writer.append(blocks, &[])?;
        writer.sync()?;
        directory.rename(Path::new(DRAFT_FILE), Path::new(EARLY_FILE))
    })?;
    directory.sync()
}
