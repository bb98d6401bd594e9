//! Decides when an admitted move opens its first stream.
//!
//! Links and drives go to a host's moves by rank, so a move behind a large disk may send nothing for
//! many minutes. A stream would cost it a thread, a connection and the tracking of its guest's writes
//! all that time. So a move that has sent nothing *waits*, until one of two things happens:
//!
//! - The moves ahead of it have so little left that it must get ready, or the link would stand idle.
//! - The moves ahead of it keep leaving room that it could have used.
//!
//! A move that has started never waits again. The constants are judgements, which
//! `journal/admission.md` explains.

use std::time::Duration;

/// A stream is given this long to connect, to start tracking and to reach its speed.
const LEAD_TIME: Duration = Duration::from_millis(150);
/// A move that started less than this long ago is still speeding up, so the room that it leaves means
/// nothing.
const WARM_UP: Duration = Duration::from_millis(300);
/// A move has reached its drive's speed this long after its stream has opened. A move on a drive that no
/// other is reading need not wait for longer.
const RAMP_TIME: Duration = Duration::from_millis(40);
/// Room may go unused for this share of the wait that a move still has before it. A short stall of a
/// long move therefore does not start the next one.
const PATIENCE_SHARE: f64 = 0.02;
const PATIENCE_MIN: Duration = Duration::from_millis(30);
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// Time without room cancels unused room at this fraction of its length. So a link that has room for
/// less than a seventeenth of the time counts as full.
const FORGETTING_DIVISOR: u32 = 16;
/// The rate that is assumed for a link whose rate is unknown. A rate that is too high only starts a
/// move early.
const ASSUMED_BYTES_PER_SECOND: u64 = 3_125_000_000;

/// What is known about one move at this moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    /// The move's priority. The lowest value goes first.
    pub rank: u64,
    /// Tells apart the drives that the moves read.
    pub drive: usize,
    pub is_connected: bool,
    pub bytes_remaining: u64,
    /// Whether only the hashes of those bytes cross the link, so that they go as fast as a drive reads.
    pub is_comparing: bool,
    /// The rate of the narrowest shared link on the move's way, if it is known.
    pub link_bytes_per_second: Option<u64>,
    /// Whether the move would fill its link if it could. It would not if it has a low rate limit, copies
    /// small pieces, or has lost its destination.
    pub wants_link: bool,
    /// Whether the move is picking up where it left off, and its stream has yet to open. Its warm-up
    /// begins only after that.
    pub is_resuming: bool,
    /// Whether the link and the drives would let the move copy a batch now.
    pub has_room: bool,
}

/// Whether a move has had its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The move has no stream, and has lately left this much room unused.
    Waiting { unused: Duration },
    /// The move was allowed to open its stream `age` ago, and it has been `running` for this long.
    Started { age: Duration, running: Duration },
}

impl Stage {
    pub(crate) const WAITING: Self = Self::Waiting {
        unused: Duration::ZERO,
    };
    pub(crate) const STARTED: Self = Self::Started {
        age: Duration::ZERO,
        running: Duration::ZERO,
    };
}

/// The totals of the moves that are ahead of another.
#[derive(Debug, Default)]
struct Ahead {
    bytes_to_send: u64,
    bytes_to_compare: u64,
    is_warming_up: bool,
    /// Whether the first of them has yet to reach its drive's speed.
    is_ramping_up: bool,
    /// The drives of those that have started.
    drives: Vec<usize>,
}

impl Ahead {
    /// Whether it is too early to tell that these moves leave room for one on `drive`.
    fn is_too_early_for(&self, drive: usize) -> bool {
        self.is_warming_up && (self.is_ramping_up || self.drives.contains(&drive))
    }
}

/// Brings the stages of all of a host's moves up to date, `elapsed` after the last call.
pub(crate) fn advance(moves: &mut [(Observation, &mut Stage)], elapsed: Duration) {
    moves.sort_by_key(|(observation, _)| observation.rank);
    let mut ahead = Ahead::default();
    for equals in moves.chunk_by_mut(|(one, _), (other, _)| one.rank == other.rank) {
        for (observation, stage) in equals.iter_mut() {
            **stage = next_stage(**stage, observation, &ahead, elapsed);
        }
        for (observation, stage) in equals.iter().filter(|(seen, _)| seen.wants_link) {
            match observation.is_comparing {
                true => ahead.bytes_to_compare += observation.bytes_remaining,
                false => ahead.bytes_to_send += observation.bytes_remaining,
            }
            if let Stage::Started { age, running } = **stage {
                ahead.is_warming_up |= age < WARM_UP;
                ahead.is_ramping_up |= ahead.drives.is_empty() && running < RAMP_TIME;
                ahead.drives.push(observation.drive);
            }
        }
    }
}

fn next_stage(stage: Stage, own: &Observation, ahead: &Ahead, elapsed: Duration) -> Stage {
    let unused = match stage {
        Stage::Started { .. } if own.is_resuming => return Stage::STARTED,
        Stage::Started { age, running } => {
            return Stage::Started {
                age: age + elapsed,
                running: running + elapsed * own.is_connected.into(),
            };
        }
        Stage::Waiting { unused } if own.has_room && !ahead.is_too_early_for(own.drive) => {
            unused + elapsed
        }
        Stage::Waiting { unused } => unused.saturating_sub(elapsed / FORGETTING_DIVISOR),
    };
    let rate = own
        .link_bytes_per_second
        .unwrap_or(ASSUMED_BYTES_PER_SECOND);
    let wait_seconds = ahead.bytes_to_send as f64 / rate as f64
        + ahead.bytes_to_compare as f64 / rate.max(ASSUMED_BYTES_PER_SECOND) as f64;
    let patience_seconds = (PATIENCE_SHARE * wait_seconds)
        .clamp(PATIENCE_MIN.as_secs_f64(), PATIENCE_MAX.as_secs_f64());
    if wait_seconds <= LEAD_TIME.as_secs_f64() || unused.as_secs_f64() >= patience_seconds {
        Stage::STARTED
    } else {
        Stage::Waiting { unused }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: u64 = 1_000_000_000;
    const TICK_MILLIS: u64 = 10;

    fn disk(rank: u64, seconds_on_link: u64) -> Observation {
        Observation {
            rank,
            drive: 0,
            is_connected: true,
            bytes_remaining: seconds_on_link * LINK,
            is_comparing: false,
            link_bytes_per_second: Some(LINK),
            wants_link: true,
            is_resuming: false,
            has_room: false,
        }
    }

    /// Returns after how many milliseconds each move starts, if it does within a minute. `script`
    /// changes the observations before each tick.
    fn start_times<const N: usize>(
        mut seen: [Observation; N],
        script: impl Fn(u64, &mut [Observation; N]),
    ) -> [Option<u64>; N] {
        let mut stages = [Stage::WAITING; N];
        let mut times = [None; N];
        for millis in (0..6000).map(|tick| tick * TICK_MILLIS) {
            script(millis, &mut seen);
            let mut moves: Vec<_> = seen.into_iter().zip(&mut stages).collect();
            advance(&mut moves, Duration::from_millis(TICK_MILLIS));
            for (time, stage) in times.iter_mut().zip(stages) {
                *time = time.or(matches!(stage, Stage::Started { .. }).then_some(millis));
            }
        }
        times
    }

    #[test]
    fn a_move_starts_just_before_those_ahead_of_it_run_out() {
        let times = start_times([disk(3, 1), disk(2, 5), disk(1, 10)], |millis, seen| {
            seen[2].bytes_remaining = 10_000_u64.saturating_sub(millis) * LINK / 1000;
        });
        assert_eq!(times, [None, Some(9850), Some(0)]);
    }

    #[test]
    fn a_comparison_holds_others_up_only_for_as_long_as_it_reads() {
        let times = |gigabytes: f64| {
            start_times([disk(1, 0), disk(2, 1)], |_, [first, second]| {
                (first.bytes_remaining, first.is_comparing) =
                    (crate::pacing::saturating_u64(gigabytes * 1e9), true);
                second.link_bytes_per_second = Some(LINK / 100);
            })
        };
        assert_eq!(times(0.1), [Some(0), Some(0)]);
        assert_eq!(times(100.0), [Some(0), None]);
    }

    #[test]
    fn moves_of_one_rank_start_together() {
        let times = start_times([disk(1, 10), disk(1, 10), disk(2, 10)], |_, _| {});
        assert_eq!(times, [Some(0), Some(0), None]);
    }

    #[test]
    fn lasting_room_starts_one_move_after_another() {
        let times = start_times([disk(1, 1), disk(2, 1), disk(3, 1)], |_, seen| {
            seen.iter_mut().for_each(|seen| seen.has_room = true);
        });
        assert_eq!(times, [Some(0), Some(320), Some(650)]);
    }

    #[test]
    fn a_move_with_room_on_another_drive_passes_one_that_has_none() {
        let times = start_times([disk(1, 1), disk(2, 1), disk(3, 1)], |_, seen| {
            seen[2].has_room = true;
        });
        assert_eq!(times, [Some(0), None, Some(330)]);
    }

    #[test]
    fn each_drive_soon_has_a_move_if_the_first_cannot_fill_the_link() {
        let disks = [1, 2, 3, 4].map(|rank| disk(rank, 1));
        let times = start_times(disks, |_, seen| {
            for (seen, drive) in seen.iter_mut().zip([0, 1, 2, 0]) {
                (seen.drive, seen.has_room) = (drive, drive > 0);
            }
        });
        assert_eq!(times, [Some(0), Some(60), Some(70), None]);
    }

    #[test]
    fn short_stalls_of_a_long_move_do_not_start_the_next() {
        let times = start_times([disk(1, 700), disk(2, 700)], |millis, seen| {
            seen[1].has_room = millis % 10_000 >= 9500;
        });
        assert_eq!(times, [Some(0), None]);
    }

    #[test]
    fn nobody_waits_for_a_move_that_cannot_use_the_link() {
        let times = start_times([disk(1, 700), disk(2, 700)], |millis, seen| {
            seen[0].wants_link = millis < 5000;
        });
        assert_eq!(times, [Some(0), Some(5000)]);
    }
}
