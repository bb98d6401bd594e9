//! The rules that let an owner and its sync standbys make a flush durable at the same time.
//!
//! A replica's position names only what its owner has logged, so a roll call never accuses an owner that has merely
//! lost power. What a sync standby holds beyond its position is its *tail*:
//!
//! ```text
//! owner     ----------------+ logged
//! standby   -----------+---------+
//!                  position     tail
//! ```
//!
//! A flush is answered once each standby has synced the writes, and has heard that the owner has logged them. The
//! standby's position then shows a rollback of the owner. But it has yet to store that position, so after a restart
//! its tail is *doubtful*: it may hold flushed writes. Three rules keep those.
//!
//! 1. An owner in doubt takes a doubtful tail over before it claims an epoch ([`Position::lacks_tail`]).
//! 2. If an operator has waived or removed the standby meanwhile, the tail counts as the standby's position, and so
//!    has it kept ([`DiskRecord::furthest`]).
//! 3. The first flush after the standbys have changed waits until they have stored their positions ([`TailTrust`]).
//!    An owner and a registry that go back to before that change would not know whom to ask for a tail.
//!
//! `tests/roll_call_model` checks these, and `journal/parallel-flush.md` has the alternatives.

use crate::ids::{CopyId, Epoch, Position, Sequence};
use crate::record::{CopyLocation, DiskRecord};
use crate::roll_call::ReplicaNotes;

impl ReplicaNotes {
    /// Returns whether an owner that has last won `epoch` may have let a flush rest on a standby's tail.
    pub fn may_have_trusted_tail(&self, epoch: Epoch) -> bool {
        self.in_sync.is_some_and(|(_, noted)| noted == epoch)
    }
}

impl Position {
    /// Returns whether a standby whose tail reaches `tail` has every write of an owner at this position, and more.
    /// Any other tail may be older than the owner's data, because a standby can be rolled back too.
    pub fn lacks_tail(self, tail: Self) -> bool {
        tail.epoch == self.epoch && tail.sequence > self.sequence
    }
}

impl DiskRecord {
    /// Returns the copies that an owner asks for their tails, and whether it must wait for each. It does not wait for a
    /// standby that has been removed, since that is how an operator frees it from one which it cannot reach.
    pub fn tail_holders(&self) -> impl Iterator<Item = (&CopyLocation, bool)> {
        let removed = self.retired.iter().filter(|old| old.owned.is_none());
        (self.standby_locations().map(|at| (at, true)))
            .chain(removed.map(|old| (&old.location, false)))
    }

    /// Returns the position by which `copy` is judged, given the highest that it `knows` its owner to have logged.
    pub fn furthest(&self, copy: CopyId, knows: Position, doubtful: Option<Position>) -> Position {
        let is_standby = self.standby_locations().any(|at| at.copy == copy);
        let skipped = doubtful.filter(|tail| match is_standby {
            true => self.gaps.overruled().contain(*tail),
            false => self.gaps.contain(*tail),
        });
        knows.max(skipped.unwrap_or_default())
    }
}

/// Says from when on an owner lets a flush rest on its standbys' tails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TailTrust {
    /// Guests wait for a standby that the owner has yet to note as in sync.
    #[default]
    Withheld,
    /// The standbys last changed while this was the newest sequence number.
    After(Sequence),
}

impl TailTrust {
    /// Returns the sequence number that each standby must have stored, before a flush of `flushed` is answered.
    pub fn must_be_stored(self, flushed: Sequence) -> Sequence {
        match self {
            Self::Withheld => flushed,
            Self::After(changed) => flushed.min(changed.next()),
        }
    }

    /// Follows the end of the wait for one of several standbys.
    pub fn renew(&mut self, newest: Sequence) {
        if let Self::After(changed) = self {
            *changed = newest;
        }
    }
}
