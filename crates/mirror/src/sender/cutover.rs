//! Gathers what the source passes on in a handoff, so that standbys need no new first pass.

use tidewater_ownership::{Attempt, CopyId, DiskRecord, Move, MoveStats};
use tidewater_volume::{Checkpoint, PackedBlocks, RecoveryPoint, ResumeState, SentAhead, Tracker};

use crate::protocol::wire::FRAME_BYTES_MAX;

/// How much of the cutover message's frame the backlogs may take. That is over 2.7 million scattered
/// blocks of a 2 TiB disk, beyond those that were sent ahead. A standby that lacks more is compared by hash
/// after the move, and a backup whose changes do not fit is followed by a full one.
const EXPORTED_BYTES_MAX: usize = FRAME_BYTES_MAX - (64 << 10);

/// A receiver takes only so many backlogs.
const RETIRED_RECORDS_MAX: usize = 4;

/// The copies, besides the destination, that a new owner should know about.
#[derive(Clone, Debug, Default)]
pub struct OtherCopies {
    /// The disk's standby and its replacement.
    pub standbys: Vec<CopyId>,
    /// The change records of the disk's backups, newest first.
    pub backups: Vec<CopyId>,
    /// The retired copies that are likely to be returned to, newest first.
    pub retired: Vec<CopyId>,
    /// The copy that keeps the source's image, and whose backlog begins at the cutover. In a promotion that is the new standby.
    /// In an evacuation it is the source itself.
    pub successor: Option<CopyId>,
    /// Whether the destination may take the disk alone if the handoff is late.
    pub may_fail_over: bool,
}

impl OtherCopies {
    /// Returns the copies for the handoff that completes `job`.
    pub fn of(record: &DiskRecord, job: &Move) -> Self {
        let standbys = record.standby_locations();
        let backups = record.tracked_backups().rev();
        Self {
            standbys: standbys.map(|standby| standby.copy).collect(),
            backups: backups.map(|backup| backup.id.as_peer()).collect(),
            retired: Vec::new(),
            successor: record.is_promotion(job).then_some(job.successor),
            may_fail_over: job.may_fail_over,
        }
    }

    /// Has the new owner keep change records too, for the retired copies of `record` and for the source of `job`.
    #[must_use]
    pub fn with_retired(self, record: &DiskRecord, job: &Move) -> Self {
        let retired = Vec::from_iter(record.tracked_retired_copies());
        let source = job.may_be_returned().then_some(record.owner.copy);
        Self {
            retired: retired
                .into_iter()
                .rev()
                .take(RETIRED_RECORDS_MAX)
                .collect(),
            successor: self.successor.or(source),
            ..self
        }
    }

    /// Returns the peers whose backlogs go to `destination`, the most important first.
    pub(crate) fn peers(&self, destination: CopyId) -> impl Iterator<Item = CopyId> {
        let peers = (self
            .standbys
            .iter()
            .chain(&self.backups)
            .chain(&self.retired))
        .copied();
        peers.filter(move |peer| *peer != destination)
    }

    /// Returns what the cutover message must carry of those peers' backlogs, after what has been sent `ahead`.
    ///
    /// The gate must be drained, and all staged writes applied.
    pub fn backlogs(
        &self,
        tracker: &Tracker,
        destination: CopyId,
        ahead: &SentAhead,
    ) -> Vec<(ResumeState, PackedBlocks)> {
        let mut bytes_left = EXPORTED_BYTES_MAX;
        let export = |peer| {
            let rest = ahead.rest(&*tracker.peer_tracker(peer)?, bytes_left);
            match &rest {
                Some((_, blocks)) => bytes_left -= blocks.len_bytes(),
                None if self.standbys.contains(&peer) => tracing::warn!(
                    standby = %peer,
                    "a standby lacks too many blocks to list, so it will be compared by hash after the move"
                ),
                None => tracing::warn!("a change record is too large to pass on"),
            }
            rest
        };
        self.peers(destination).filter_map(export).collect()
    }
}

/// What the source may take its own image for after the handoff.
#[derive(Clone, Copy, Debug)]
pub struct StandbySeed {
    /// See [`OtherCopies::successor`].
    pub successor: CopyId,
    /// The checkpoint from which the new owner's stream will resume.
    pub checkpoint: Checkpoint,
    /// The standby's first recovery point, which is the source's final position.
    pub point: RecoveryPoint,
}

impl StandbySeed {
    /// Returns the seed for `successor`. The gate must be drained, and all staged writes applied.
    fn new(tracker: &Tracker, successor: CopyId, unix_millis: u64) -> Self {
        let position = tracker.position(tracker.applied_sequence());
        Self {
            successor,
            checkpoint: Checkpoint {
                lineage: fastrand::u64(..),
                number: 1,
                position,
            },
            point: RecoveryPoint {
                position,
                taken_at: unix_millis,
            },
        }
    }

    /// Returns the matching empty backlog, for a disk of `blocks` blocks.
    pub(crate) fn backlog(&self, blocks: u64) -> (ResumeState, PackedBlocks) {
        let resume_state = ResumeState {
            durable_checkpoint: self.checkpoint.number,
            durable_cursor: blocks,
            ..ResumeState::new(self.successor, self.checkpoint.lineage, false)
        };
        (resume_state, PackedBlocks::default())
    }
}

/// An order to a stream to send the cutover message. It is made while the source's gate is closed
/// and drained.
///
/// The order may wait in a queue for any length of time, so it names the epoch that it is for.
#[derive(Clone, Debug)]
pub struct Cutover {
    /// The move, and the epoch at which the gate was drained.
    pub attempt: Attempt,
    /// What the move has cost so far.
    pub move_stats: MoveStats,
    /// Whose backlogs the new owner is to carry on.
    pub others: OtherCopies,
    /// Present if there is a successor.
    pub seed: Option<StandbySeed>,
}

impl Cutover {
    /// Makes the order. The gate must be drained, and all staged writes applied.
    pub fn new(
        tracker: &Tracker,
        attempt: Attempt,
        move_stats: MoveStats,
        others: OtherCopies,
        unix_millis: u64,
    ) -> Self {
        Self {
            attempt,
            move_stats,
            seed: (others.successor).map(|copy| StandbySeed::new(tracker, copy, unix_millis)),
            others,
        }
    }
}
