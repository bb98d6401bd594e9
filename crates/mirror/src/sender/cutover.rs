//! Gathers what the source passes on in a handoff, so that standbys need no new first pass.

use tidewater_ownership::{Attempt, CopyId, DiskRecord, Move, MoveStats};
use tidewater_volume::{Checkpoint, PackedBlocks, RecoveryPoint, ResumeState, Volume, block_count};

use crate::protocol::wire::FRAME_BYTES_MAX;

/// How much of the cutover message's frame the backlogs may take. That is over 2.7 million scattered
/// blocks of a 2 TiB disk. A standby that lacks more is compared by hash after the move, and a backup
/// whose changes do not fit is followed by a full one.
const EXPORTED_BYTES_MAX: usize = FRAME_BYTES_MAX - (64 << 10);

/// The copies, besides the destination, that a new owner should know about.
#[derive(Clone, Debug, Default)]
pub struct OtherCopies {
    /// The disk's standby and its replacement.
    pub standbys: Vec<CopyId>,
    /// The change records of the disk's backups, newest first.
    pub backups: Vec<CopyId>,
    /// In a promotion, the standby that the source's image becomes.
    pub successor: Option<CopyId>,
}

impl OtherCopies {
    /// Returns the copies for the handoff that completes `job`.
    pub fn of(record: &DiskRecord, job: &Move) -> Self {
        let standbys = record.standby_locations();
        let backups = record.tracked_backups().rev();
        Self {
            standbys: standbys.map(|standby| standby.copy).collect(),
            backups: backups.map(|backup| backup.id.as_peer()).collect(),
            successor: record.is_promotion(job).then_some(job.successor),
        }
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

/// For each standby, where its stream resumes and which blocks it lacks.
pub type StandbyBacklogs = Vec<(ResumeState, PackedBlocks)>;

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
    /// What the disk's standbys still lack, for the new owner to carry on from.
    pub standbys: StandbyBacklogs,
}

/// Returns the backlogs of all peers but `destination`, for the cutover message.
///
/// The successor, if there is one, gets a [`StandbySeed`] and a matching empty backlog.
///
/// The gate must be drained, and all staged writes applied. Returns `None` if the volume tracks no
/// writes.
pub fn export_standby_state(
    volume: &Volume,
    destination: CopyId,
    others: &OtherCopies,
    unix_millis: u64,
) -> Option<(StandbyBacklogs, Option<StandbySeed>)> {
    let tracker = volume.tracker()?;
    let blocks = block_count(volume.size_bytes());
    let mut standbys = Vec::new();
    let mut bytes_left = EXPORTED_BYTES_MAX;
    let live = (tracker.peer_trackers().into_iter())
        .filter(|peer_tracker| peer_tracker.peer() != destination)
        .filter(|peer_tracker| others.standbys.contains(&peer_tracker.peer()));
    for peer_tracker in live {
        let backlog = peer_tracker.backlog();
        if let Some(unreplicated) = backlog.unreplicated(bytes_left) {
            bytes_left -= unreplicated.len_bytes();
            standbys.push((backlog.resume_state(), unreplicated));
        } else {
            tracing::warn!(
                standby = %peer_tracker.peer(),
                "a standby lacks too many blocks to list, so it will be compared by hash after the move"
            );
        }
    }
    for peer_tracker in (others.backups.iter()).filter_map(|id| tracker.peer_tracker(*id)) {
        let backlog = peer_tracker.backlog();
        // An older backup has at least as many changes as this one.
        let Some(changed) = backlog.unreplicated(bytes_left) else {
            tracing::warn!("a backup's change record is too large to pass on");
            break;
        };
        bytes_left -= changed.len_bytes();
        standbys.push((backlog.resume_state(), changed));
    }
    let standby_seed = others.successor.map(|copy| {
        let lineage = fastrand::u64(..);
        let position = tracker.position(tracker.applied_sequence());
        let resume_state = ResumeState {
            durable_checkpoint: 1,
            durable_cursor: blocks,
            ..ResumeState::new(copy, lineage, false)
        };
        standbys.push((resume_state, PackedBlocks::default()));
        let point = RecoveryPoint {
            position,
            taken_at: unix_millis,
        };
        StandbySeed {
            successor: copy,
            checkpoint: Checkpoint {
                lineage,
                number: 1,
                position,
            },
            point,
        }
    });
    Some((standbys, standby_seed))
}
