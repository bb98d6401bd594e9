//! Takes a standby back to a cut that it has pinned. [`tidewater_ownership::PinnedPoint`]'s module says when.
//!
//! Invariant: the standby equals its former recovery point or the cut, whenever it stops. The old blocks are staged like a
//! stream's catch-up, and sealed as one point. That keeps its position, so that the copy never looks rolled back.
//! The point then lacks writes that its position covers, so a file names it first, and no owner takes writes back from it.

use std::io;
use std::path::Path;

use tidewater_ownership::{CutId, Position};

use super::Replica;
use crate::error::VolumeError;
use crate::history::FrozenView;
use crate::pieces;
use crate::state::RecoveryPoint;
use crate::storage::Slot;
use crate::write_op::WriteOp;

const FILE: &str = "rewound";
/// The most that is read and staged at once.
const PIECE_BYTES: u64 = 1 << 20;
/// The most that is looked through at once.
const SPAN_BYTES: u64 = 1 << 30;

impl Replica {
    /// Returns the position of the last recovery point before `cut`, if that is pinned. This never waits for I/O.
    pub fn pinned_position(&self, cut: CutId) -> Option<Position> {
        self.pinned_cuts.position(cut)
    }

    /// Makes `cut` the newest recovery point, durably. It takes the place of a stream, and fails once it `is_stopped`. The cut stays
    /// pinned, and any later stream compares the whole disk. It blocks.
    pub fn rewind_to(&self, cut: CutId, is_stopped: impl Fn() -> bool) -> io::Result<()> {
        // This moves every pin into the history, which then lists the blocks that have changed since.
        self.reset_to_last_point()?;
        self.begin_stream()?;
        let newest = self.point().filter(|_| !self.has_unproven_point());
        let (newest, old) = (newest.zip(self.open_cut(cut, u64::MAX.into())?))
            .ok_or(VolumeError::InstantGivenUp)?;
        Slot::create(&*self.directory, Path::new(FILE), &newest.position)?;
        self.drop_catch_up()?;
        self.begin_catch_up()?;
        self.stage_old_blocks(&old, is_stopped)?;
        let point = RecoveryPoint {
            position: newest.position,
            taken_at: old.point().taken_at,
        };
        drop(old);
        self.seal_point(point, true)?;
        self.reset_to_last_point()
    }

    /// Returns whether the recovery point at `position` may have gone back to a cut. It blocks.
    pub fn is_rewound_at(&self, position: Position) -> io::Result<bool> {
        let stored = Slot::<Position>::open(&*self.directory, Path::new(FILE))?;
        Ok(stored.is_some_and(|(_, rewound)| rewound == position))
    }

    fn stage_old_blocks(&self, old: &FrozenView, is_stopped: impl Fn() -> bool) -> io::Result<()> {
        for span in pieces(0..old.size_bytes(), SPAN_BYTES) {
            let changed = old.saved_in(&span)?.into_iter();
            for piece in changed.flat_map(|run| pieces(run, PIECE_BYTES)) {
                if is_stopped() {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                let data = (old.read_with_marks(piece.clone())).map_err(io::Error::other)?;
                self.apply(match data.iter().all(|it| *it == 0) {
                    true => WriteOp::zero(piece),
                    false => WriteOp::Data {
                        offset: piece.start,
                        data: data.into(),
                    },
                })?;
            }
        }
        let grown = old.size_bytes()..self.image.size_bytes();
        match grown.is_empty() {
            true => Ok(()),
            false => self.apply(WriteOp::zero(grown)),
        }
    }
}
