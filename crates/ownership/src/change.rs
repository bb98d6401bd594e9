//! Every way in which a record can change.
//!
//! A change may be delayed for any time, and may arrive twice. So each that a copy asks for names
//! what it expects to find, in terms that never recur: an epoch, a move or a copy. A controller's
//! order that arrives twice may be obeyed twice, but never gives one copy two parts.

use serde::{Deserialize, Serialize};

use crate::ids::{CopyId, Epoch, HostName, MoveId, Position};
use crate::record::{Holder, Mode, Move, Outcome, Record, Retired, Standby, Tally, UnixSeconds};

/// A guest needs one, and two while it migrates.
const ATTACHED_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    // What a copy asks for itself.
    /// The owner takes the next epoch: at start-up, after a "go" that went unanswered, and to
    /// carry on without its sync standby. `lost_writes` admits that unflushed ones may be gone.
    Claim {
        copy: CopyId,
        from: Epoch,
        lost_writes: bool,
        size_bytes: u64,
    },
    /// The destination takes the next epoch, after "go".
    Commit {
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        tally: Tally,
    },
    /// An in-sync standby that has fenced `from` takes the next epoch.
    Seize {
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        lost_writes: bool,
    },
    /// A rebuilt copy takes the next epoch, with the point of a standby that has fenced `from`.
    Supplant {
        copy: CopyId,
        from: Epoch,
    },
    /// The owner lists its sync standby as in sync.
    Enrol {
        copy: CopyId,
        standby: CopyId,
        from: Position,
    },
    /// A discarded copy has been deleted.
    Release {
        copy: CopyId,
    },

    // What a controller decides.
    StartMove(Move),
    Admit(MoveId),
    /// Sends a move elsewhere, and back to the queue.
    Redirect {
        id: MoveId,
        to: Holder,
    },
    LetGo(MoveId),
    SetLimit {
        id: MoveId,
        bytes_per_second: Option<u64>,
    },
    Abort(MoveId),
    Fail {
        id: MoveId,
        reason: String,
    },
    AddStandby {
        holder: Holder,
        mode: Mode,
    },
    RemoveStandby,
    /// Starts, changes or cancels the seeding of a replacement for the standby.
    RehomeStandby(Option<Holder>),
    ReplaceStandby {
        with: CopyId,
    },
    /// Has the owner's host make this copy from the standby.
    Rebuild {
        copy: CopyId,
    },
    Discard {
        copy: CopyId,
    },
    Grow {
        size_bytes: u64,
    },
    Attach(HostName),
    Detach(HostName),
    Delete,
    /// Brings a record that was restored from a backup up to what a copy has won since.
    Adopt {
        owner: Holder,
        epoch: Epoch,
        unbroken_since: Epoch,
        size_bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub record: Record,
    /// To be stored in the same transaction as the record.
    pub ended: Option<(Move, Outcome)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the disk has been deleted")]
    Deleted,
    #[error("the disk is still being created; try again shortly")]
    Unborn,
    #[error("the disk is at epoch {now}, not {expected}")]
    Epoch { expected: Epoch, now: Epoch },
    #[error("copy {0} does not have that part in the disk")]
    Copy(CopyId),
    #[error("move {0} is under way; wait for it, or end it with `tidewater move abort {0}`")]
    Moving(MoveId),
    #[error("move {0} has ended")]
    MoveEnded(MoveId),
    #[error("move {0} may not hand over yet")]
    Held(MoveId),
    #[error("{0} already holds a copy of the disk; choose another host")]
    Occupied(HostName),
    #[error("the disk already has a standby, on {0}; remove that one first")]
    HasStandby(HostName),
    #[error("the disk has no standby; add one with `tidewater standby add`")]
    NoStandby,
    #[error("the standby is not in sync, so it may lack flushed writes")]
    OutOfSync,
    #[error("a disk can only grow, and this one has {0} bytes")]
    Shrink(u64),
    #[error("the disk is attached to {ATTACHED_MAX} hosts; free one with `tidewater disk detach`")]
    Attachments,
}

impl Change {
    /// The copy that asks for this. Only its host may; all other changes are a controller's.
    pub fn asker(&self) -> Option<CopyId> {
        match self {
            Self::Claim { copy, .. }
            | Self::Commit { copy, .. }
            | Self::Seize { copy, .. }
            | Self::Supplant { copy, .. }
            | Self::Enrol { copy, .. }
            | Self::Release { copy } => Some(*copy),
            _ => None,
        }
    }

    /// The epoch that this would win.
    pub fn prize(&self) -> Option<Epoch> {
        match self {
            Self::Claim { from, .. }
            | Self::Commit { from, .. }
            | Self::Seize { from, .. }
            | Self::Supplant { from, .. } => Some(from.next()),
            _ => None,
        }
    }
}

fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

impl Record {
    pub fn apply(&self, change: &Change, now: UnixSeconds) -> Result<Applied, Refusal> {
        require(!self.deleted || matches!(change, Change::Release { .. }), Refusal::Deleted)?;
        let mut record = self.clone();
        record.version += 1;
        let ended = record.change(change, now)?;
        if record.in_sync().is_none()
            && let Some(unfinished) = record.rebuilding.take()
        {
            record.retire(unfinished, None, now).discard = true;
        }
        Ok(Applied { record, ended })
    }

    fn change(
        &mut self,
        change: &Change,
        now: UnixSeconds,
    ) -> Result<Option<(Move, Outcome)>, Refusal> {
        match change {
            Change::Claim { copy, from, lost_writes, size_bytes } => {
                require(self.owner.copy == *copy, Refusal::Copy(*copy))?;
                if self.epoch == Epoch::UNBORN {
                    self.size_bytes = *size_bytes;
                }
                self.advance(*from, *lost_writes)?;
            }
            Change::Commit { copy, from, id, tally } => {
                self.advance(*from, false)?;
                return self.hand_over(*id, *copy, *from, *tally, now).map(Some);
            }
            Change::Seize { copy, from, id, lost_writes } => {
                let standby = self.standby_mut()?;
                require(standby.holder.copy == *copy, Refusal::Copy(*copy))?;
                require(standby.in_sync_from.is_some(), Refusal::OutOfSync)?;
                require(self.job(*id)?.may_seize, Refusal::Held(*id))?;
                self.advance(*from, *lost_writes)?;
                return self.hand_over(*id, *copy, *from, Tally::default(), now).map(Some);
            }
            Change::Supplant { copy, from } => {
                require(self.in_sync().is_some(), Refusal::OutOfSync)?;
                let new = self.rebuilding.take_if(|holder| holder.copy == *copy);
                let old = std::mem::replace(&mut self.owner, new.ok_or(Refusal::Copy(*copy))?);
                // The standby may have lost power too.
                self.advance(*from, true)?;
                self.retire(old, Some(*from), now);
            }
            Change::Enrol { copy, standby, from } => {
                require(self.owner.copy == *copy, Refusal::Copy(*copy))?;
                self.expect_epoch(from.epoch)?;
                let listed = self.standby_mut()?;
                let is_sync = listed.holder.copy == *standby && listed.mode == Mode::Sync;
                require(is_sync, Refusal::Copy(*standby))?;
                listed.in_sync_from = listed.in_sync_from.max(Some(*from));
            }
            Change::Release { copy } => {
                require(self.retired_mut(*copy)?.discard, Refusal::Copy(*copy))?;
                self.retired.retain(|retired| retired.holder.copy != *copy);
            }
            Change::StartMove(job) => {
                self.expect_at_rest()?;
                if !self.is_promotion(job) {
                    self.expect_room_for(&job.to)?;
                }
                self.moving = Some(job.clone());
            }
            Change::Admit(id) => self.job(*id)?.admitted = true,
            Change::Redirect { id, to } => {
                let (job, _) = self.end_move(*id, Outcome::Aborted(None), now)?;
                self.expect_room_for(to)?;
                self.moving = Some(Move { to: to.clone(), admitted: false, ..job });
            }
            Change::LetGo(id) => self.job(*id)?.held = false,
            Change::SetLimit { id, bytes_per_second } => {
                self.job(*id)?.limit_bytes_per_second = *bytes_per_second;
            }
            Change::Abort(id) => return self.end_move(*id, Outcome::Aborted(None), now).map(Some),
            Change::Fail { id, reason } => {
                return self.end_move(*id, Outcome::Failed(reason.clone()), now).map(Some);
            }
            Change::AddStandby { holder, mode } => {
                require(self.epoch > Epoch::UNBORN, Refusal::Unborn)?;
                if let Some(standby) = &self.standby {
                    return Err(Refusal::HasStandby(standby.holder.host.clone()));
                }
                self.expect_room_for(holder)?;
                let (holder, mode) = (holder.clone(), *mode);
                self.standby =
                    Some(Standby { holder, mode, in_sync_from: None, replacement: None });
            }
            Change::RemoveStandby => {
                self.standby_mut()?;
                self.expect_no_promotion()?;
                self.discard_standbys(now);
            }
            Change::RehomeStandby(to) => {
                if let Some(old) = self.standby_mut()?.replacement.take() {
                    self.retire(old, None, now).discard = true;
                }
                if let Some(to) = to {
                    self.expect_room_for(to)?;
                }
                self.standby_mut()?.replacement.clone_from(to);
            }
            Change::ReplaceStandby { with } => {
                self.expect_no_promotion()?;
                let standby = self.standby_mut()?;
                let new = standby.replacement.take_if(|holder| holder.copy == *with);
                let old = std::mem::replace(&mut standby.holder, new.ok_or(Refusal::Copy(*with))?);
                standby.in_sync_from = None;
                self.retire(old, None, now).discard = true;
            }
            Change::Rebuild { copy } => {
                require(self.in_sync().is_some(), Refusal::OutOfSync)?;
                let host = self.owner.host.clone();
                let is_new = self.rebuilding.is_none() && self.role(*copy).is_none();
                require(is_new, Refusal::Occupied(host.clone()))?;
                self.rebuilding = Some(Holder { host, copy: *copy });
            }
            Change::Discard { copy } => self.retired_mut(*copy)?.discard = true,
            Change::Grow { size_bytes } => {
                self.expect_at_rest()?;
                require(*size_bytes >= self.size_bytes, Refusal::Shrink(self.size_bytes))?;
                self.size_bytes = *size_bytes;
            }
            Change::Attach(host) => {
                require(self.epoch > Epoch::UNBORN, Refusal::Unborn)?;
                if !self.attached.contains(host) {
                    require(self.attached.len() < ATTACHED_MAX, Refusal::Attachments)?;
                    self.attached.push(host.clone());
                }
            }
            Change::Detach(host) => self.attached.retain(|attached| attached != host),
            Change::Delete => {
                self.attached.clear();
                let cause = "the disk was deleted".to_owned();
                let ended = self.end_any_move(Outcome::Aborted(Some(cause)), now);
                self.discard_standbys(now);
                self.retire(self.owner.clone(), Some(self.epoch), now);
                self.retired.iter_mut().for_each(|retired| retired.discard = true);
                self.deleted = true;
                return Ok(ended);
            }
            Change::Adopt { owner, epoch, unbroken_since, size_bytes } => {
                let ended = self.adopt(owner, *epoch, *size_bytes, now)?;
                self.unbroken_since = *unbroken_since;
                return Ok(ended);
            }
        }
        Ok(None)
    }

    /// The only way up for the epoch, restored backups aside.
    fn advance(&mut self, from: Epoch, lost_writes: bool) -> Result<(), Refusal> {
        self.expect_epoch(from)?;
        self.epoch = from.next();
        if lost_writes {
            self.unbroken_since = self.epoch;
        }
        if let Some(standby) = &mut self.standby {
            standby.in_sync_from = None;
        }
        Ok(())
    }

    fn hand_over(
        &mut self,
        id: MoveId,
        copy: CopyId,
        from: Epoch,
        tally: Tally,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        let job = self.job(id)?.clone();
        require(job.to.copy == copy, Refusal::Copy(copy))?;
        require(job.admitted && !job.held, Refusal::Held(id))?;
        let old = std::mem::replace(&mut self.owner, job.to.clone());
        if self.is_promotion(&job) {
            self.standby_mut()?.holder = Holder { host: old.host.clone(), copy: job.successor };
            // The successor takes over the bytes, unless they are in a file of the operator's.
            self.retire(old, Some(from), now).discard = true;
        } else {
            self.retire(old, Some(from), now);
        }
        self.moving = None;
        Ok((job, Outcome::Completed(tally)))
    }

    fn adopt(
        &mut self,
        owner: &Holder,
        epoch: Epoch,
        size_bytes: u64,
        now: UnixSeconds,
    ) -> Result<Option<(Move, Outcome)>, Refusal> {
        require(epoch > self.epoch, Refusal::Epoch { expected: epoch, now: self.epoch })?;
        let mut ended = None;
        if self.owner != *owner {
            ended = match self.moving.take_if(|job| job.to == *owner) {
                Some(job) => Some((job, Outcome::Completed(Tally::default()))),
                None => {
                    let reason = "the registry was restored from a backup".to_owned();
                    self.end_any_move(Outcome::Failed(reason), now)
                }
            };
            if self.standby_holders().any(|holder| holder.host == owner.host) {
                self.discard_standbys(now);
            }
            self.retired.retain(|retired| retired.holder != *owner);
            self.rebuilding.take_if(|holder| holder == owner);
            let old = std::mem::replace(&mut self.owner, owner.clone());
            self.retire(old, Some(self.epoch), now);
        }
        self.size_bytes = self.size_bytes.max(size_bytes);
        self.epoch = Epoch(epoch.0 - 1);
        self.advance(self.epoch, false)?;
        Ok(ended)
    }

    fn end_move(
        &mut self,
        id: MoveId,
        outcome: Outcome,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        let job = self.moving.take_if(|job| job.id == id).ok_or(Refusal::MoveEnded(id))?;
        if job.admitted && !self.is_promotion(&job) {
            self.retire(job.to.clone(), None, now);
        }
        Ok((job, outcome))
    }

    fn end_any_move(&mut self, outcome: Outcome, now: UnixSeconds) -> Option<(Move, Outcome)> {
        let id = self.moving.as_ref()?.id;
        self.end_move(id, outcome, now).ok()
    }

    fn discard_standbys(&mut self, now: UnixSeconds) {
        for holder in self.standby_holders().cloned().collect::<Vec<_>>() {
            self.retire(holder, None, now).discard = true;
        }
        self.standby = None;
    }

    fn retire(&mut self, holder: Holder, owned: Option<Epoch>, since: UnixSeconds) -> &mut Retired {
        self.retired.push_mut(Retired { holder, owned, since, discard: false })
    }

    fn job(&mut self, id: MoveId) -> Result<&mut Move, Refusal> {
        self.moving.as_mut().filter(|job| job.id == id).ok_or(Refusal::MoveEnded(id))
    }

    fn standby_mut(&mut self) -> Result<&mut Standby, Refusal> {
        self.standby.as_mut().ok_or(Refusal::NoStandby)
    }

    fn retired_mut(&mut self, copy: CopyId) -> Result<&mut Retired, Refusal> {
        self.retired.iter_mut().find(|it| it.holder.copy == copy).ok_or(Refusal::Copy(copy))
    }

    fn expect_epoch(&self, expected: Epoch) -> Result<(), Refusal> {
        require(self.epoch == expected, Refusal::Epoch { expected, now: self.epoch })
    }

    fn expect_at_rest(&self) -> Result<(), Refusal> {
        require(self.epoch > Epoch::UNBORN, Refusal::Unborn)?;
        self.moving.as_ref().map_or(Ok(()), |job| Err(Refusal::Moving(job.id)))
    }

    fn expect_no_promotion(&self) -> Result<(), Refusal> {
        let promotion = self.moving.as_ref().filter(|job| self.is_promotion(job));
        promotion.map_or(Ok(()), |job| Err(Refusal::Moving(job.id)))
    }

    /// A host has at most one live copy of a disk, and a retired copy never lives again: its
    /// tombstone would fall on live data.
    fn expect_room_for(&self, new: &Holder) -> Result<(), Refusal> {
        let mut live = std::iter::once(&self.owner)
            .chain(self.standby_holders())
            .chain(self.moving.iter().map(|job| &job.to));
        let is_vacant = live.all(|holder| holder.host != new.host);
        require(is_vacant && self.role(new.copy).is_none(), Refusal::Occupied(new.host.clone()))
    }
}
