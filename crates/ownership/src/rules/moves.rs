//! The rules for starting, redirecting, aborting and failing a move. The `epochs` module completes
//! one.

use crate::ids::MoveId;
use crate::record::{CopyLocation, DiskRecord, Move, Outcome, UnixSeconds};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    /// Starts `job`, and returns the background move that it replaces, if there is one.
    pub(super) fn start_move(
        &mut self,
        job: &Move,
        now: UnixSeconds,
    ) -> Result<Option<(Move, Outcome)>, Refusal> {
        self.expect_no_foreground_move()?;
        let outcome = Outcome::Withdrawn(format!("move {} took its place", job.id));
        // A commit names its move, so the copy can take the disk only through the new one.
        let takes_over = |old: &mut Move| old.to == job.to && job.admitted;
        let replaced = match self.moving.take_if(takes_over) {
            Some(old) => Some((old, outcome)),
            None => self.end_any_move(outcome, now),
        };
        if let Some((old, _)) = replaced.as_ref().filter(|(old, _)| old.id == job.id) {
            return Err(Refusal::Moving(old.id));
        }
        if !self.is_promotion(job) {
            self.expect_room_for(&job.to)?;
        }
        self.expect_equal_after_handoff(&job.to)?;
        self.moving = Some(Move {
            held: job.held || job.background,
            ..job.clone()
        });
        Ok(replaced)
    }

    pub(super) fn admit(&mut self, id: MoveId) -> Result<(), Refusal> {
        self.move_mut(id)?.admitted = true;
        Ok(())
    }

    pub(super) fn release_hold(&mut self, id: MoveId) -> Result<(), Refusal> {
        let job = self.move_mut(id)?;
        job.held = false;
        job.background = false;
        let to = job.to.clone();
        self.expect_equal_after_handoff(&to)
    }

    pub(super) fn redirect(
        &mut self,
        id: MoveId,
        to: &CopyLocation,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        let (job, _) = self.end_move(id, Outcome::Aborted(None), now)?;
        let job = Move {
            has_left_standby: job.has_left_standby || (job.admitted && self.is_promotion(&job)),
            to: to.clone(),
            admitted: false,
            ..job
        };
        if self.is_promotion(&job) {
            require(!job.has_left_standby, Refusal::Occupied(to.host.clone()))?;
            self.expect_equal_after_handoff(to)?;
        } else {
            self.expect_room_for(to)?;
        }
        self.moving = Some(job);
        Ok(())
    }

    /// Ends the move without a handoff. Its destination is retired, unless that is the standby or
    /// was never created.
    pub(super) fn end_move(
        &mut self,
        id: MoveId,
        outcome: Outcome,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        let job = self
            .moving
            .take_if(|job| job.id == id)
            .ok_or(Refusal::MoveEnded(id))?;
        if job.admitted && !self.is_promotion(&job) {
            self.retire(job.to.clone(), None, now);
        }
        Ok((job, outcome))
    }

    pub(crate) fn end_any_move(
        &mut self,
        outcome: Outcome,
        now: UnixSeconds,
    ) -> Option<(Move, Outcome)> {
        let id = self.moving.as_ref()?.id;
        let ended = self.end_move(id, outcome, now);
        Some(ended.expect("the move with this id is under way"))
    }

    /// Returns the current move, if it has this id.
    pub(super) fn move_mut(&mut self, id: MoveId) -> Result<&mut Move, Refusal> {
        self.moving
            .as_mut()
            .filter(|job| job.id == id)
            .ok_or(Refusal::MoveEnded(id))
    }

    /// Checks that the disk is initialized and has no move apart from a background move.
    pub(super) fn expect_no_foreground_move(&self) -> Result<(), Refusal> {
        self.expect_initialized()?;
        self.foreground_move()
            .map_or(Ok(()), |job| Err(Refusal::Moving(job.id)))
    }

    pub(super) fn expect_no_promotion(&self) -> Result<(), Refusal> {
        let promotion = self.moving.as_ref().filter(|job| self.is_promotion(job));
        promotion.map_or(Ok(()), |job| Err(Refusal::Moving(job.id)))
    }
}
