//! Where a disk's owners restarted, by which a replica recognizes an owner that was rolled back.
//!
//! Comparing two positions is not enough for that. An owner that was rolled back wins a new epoch
//! as it starts, and from then on its position is higher than that of any replica:
//!
//! ```text
//!                    the replica is here: epoch 3, sequence 90
//!                                          v
//! epoch 3   ------+------------------------+----      lost by the rollback
//!                  \
//! epoch 4           +------------------------------>  the owner goes on from sequence 40
//! ```
//!
//! So an owner presents the position from which it went on after each restart, and the epoch in
//! which it did so. A replica whose position lies between the two holds writes that the owner lacks.
//! This is Kafka's leader-epoch history, less the epochs that began without a restart, since those
//! cannot have skipped anything.
//!
//! A power loss does not look like this. An owner makes a batch's sequence number durable before it
//! sends the batch, so it never restarts below a replica, even if it has lost unflushed data.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Position};

/// The most restarts in a history. An entry takes at most 31 bytes, so a full history fits one
/// block of 4 KiB. Replacing the stored history then needs no new space, and an owner can start on
/// a full file system.
const RESTARTS_MAX: usize = 120;

/// The grounds on which a restarted owner took its copy to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StartGrounds {
    /// Its files had not been touched, or every replica said that it was not ahead.
    Proven,
    /// There was no sign of a rollback, but some replica could not be asked.
    Presumed,
    /// An operator told it not to wait for a replica, and accepted that writes may be missing.
    Forced,
}

/// One start of an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// The position at which it found its copy.
    pub from: Position,
    /// The epoch that it won, and went on in.
    pub resumed_in: Epoch,
    /// Why it took its copy to be current.
    pub grounds: StartGrounds,
}

/// The finding that a replica holds writes which the owner lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the replica holds the disk at {held}, which the owner lost when it was rolled back")]
pub struct ReplicaAhead {
    /// The replica's position.
    pub held: Position,
    /// Whether an operator forced the start that skipped that position. If so the owner goes on
    /// serving, and the replica is kept. Otherwise the owner must stop.
    pub was_forced: bool,
}

/// The latest restarts of a disk's owners, oldest first. Replicas store the owner's history, so
/// that it stays with the disk through moves and promotions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Restart>")]
pub struct RestartHistory(Vec<Restart>);

/// A peer or a file holds a longer history than any owner writes.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a history has at most {RESTARTS_MAX} restarts")]
pub struct HistoryTooLong;

impl TryFrom<Vec<Restart>> for RestartHistory {
    type Error = HistoryTooLong;

    fn try_from(restarts: Vec<Restart>) -> Result<Self, HistoryTooLong> {
        if restarts.len() > RESTARTS_MAX {
            Err(HistoryTooLong)
        } else {
            Ok(Self(restarts))
        }
    }
}

impl RestartHistory {
    /// Adds the newest restart. A full history forgets proven restarts first, so that an agent which
    /// crashes again and again does not push out the restarts that matter.
    pub fn record(&mut self, mut restart: Restart) {
        // An owner that died after storing an entry, but before storing its epoch, starts from the
        // same position again. The new entry keeps the weaker of the two grounds.
        if let Some(unfinished) = self.0.pop_if(|last| last.from == restart.from) {
            restart.grounds = restart.grounds.max(unfinished.grounds);
        }
        if self.0.len() == RESTARTS_MAX {
            let proven = self
                .0
                .iter()
                .position(|old| old.grounds == StartGrounds::Proven);
            self.0.remove(proven.unwrap_or(0));
        }
        self.0.push(restart);
    }

    /// Checks that an owner with this history has all that a replica at position `held` has.
    pub fn check_replica(&self, held: Position) -> Result<(), ReplicaAhead> {
        let skips = |restart: &&Restart| restart.from < held && held.epoch < restart.resumed_in;
        match self.0.iter().find(skips) {
            Some(restart) => Err(ReplicaAhead {
                held,
                was_forced: restart.grounds == StartGrounds::Forced,
            }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sequence;

    fn at(epoch: u64, sequence: u64) -> Position {
        Position {
            epoch: Epoch(epoch),
            sequence: Sequence(sequence),
        }
    }

    fn restart(from: Position, resumed_in: u64, grounds: StartGrounds) -> Restart {
        Restart {
            from,
            resumed_in: Epoch(resumed_in),
            grounds,
        }
    }

    #[test]
    fn only_a_replica_between_a_restart_and_the_epoch_that_followed_is_ahead() {
        let mut history = RestartHistory::default();
        history.record(restart(at(3, 40), 5, StartGrounds::Presumed));
        history.record(restart(at(5, 200), 6, StartGrounds::Proven));
        for held in [
            at(0, 0),
            at(2, 900),
            at(3, 40),
            at(5, 40),
            at(5, 200),
            at(6, 300),
        ] {
            assert_eq!(history.check_replica(held), Ok(()), "{held}");
        }
        for held in [at(3, 41), at(4, 0), at(5, 201)] {
            assert_eq!(
                history.check_replica(held),
                Err(ReplicaAhead {
                    held,
                    was_forced: false
                })
            );
        }
    }

    #[test]
    fn a_forced_start_is_remembered_through_any_number_of_crashes() {
        let mut history = RestartHistory::default();
        history.record(restart(at(1, 40), 2, StartGrounds::Forced));
        history.record(restart(at(1, 40), 3, StartGrounds::Proven));
        for epoch in 3..1000 {
            history.record(restart(at(epoch, 40), epoch + 1, StartGrounds::Proven));
        }
        assert_eq!(history.0.len(), RESTARTS_MAX);
        let held = at(1, 41);
        assert_eq!(
            history.check_replica(held),
            Err(ReplicaAhead {
                held,
                was_forced: true
            })
        );
    }
}
