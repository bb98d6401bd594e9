//! Decides when to ask the peer to make the stream durable, and how far copying may run ahead of
//! what is durable.
//!
//! The interval and the sizes are judgements between the cost of syncs and the cost of a crash.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_ownership::Epoch;
use tidewater_volume::COUNT_MAX;

/// A checkpoint is due after this long, however little has been copied.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// Copying waits while the unsaved data is more than [`UNSAVED_BYTES_MAX`], and also took longer than
/// [`UNSAVED_TIME_MAX`] to copy. So a crash costs at most 128 MiB or half a second of the link,
/// whichever is more, and a fast link is not limited to a fixed amount for each sync of the peer.
const UNSAVED_BYTES_MAX: u64 = 96 << 20;
const UNSAVED_TIME_MAX: Duration = Duration::from_millis(375);
/// A checkpoint is also due once a quarter of both limits has been used.
const CHECKPOINT_BYTES: u64 = UNSAVED_BYTES_MAX / 4;
const CHECKPOINT_TIME: Duration = UNSAVED_TIME_MAX.checked_div(4).unwrap();
/// When copying ends, this much of it is worth a checkpoint at once. The value is a judgement.
const FINAL_BYTES_MIN: u64 = 512 << 10;

/// The checkpoints of one stream. Their numbers only rise, and the peer saves them in order.
#[derive(Debug)]
pub(crate) struct Checkpoints {
    /// The highest number that has been used.
    number: u64,
    copied_bytes: u64,
    /// Where the newest checkpoint began.
    begun: Mark,
    /// The number of each checkpoint that is not yet saved, and where it began.
    unsaved: VecDeque<(u64, Mark)>,
    /// Where the newest saved checkpoint began. The peer has made everything before that durable.
    saved: Mark,
    /// How many checkpoints the peer has acknowledged, and how many it has saved.
    arrived_count: usize,
    saved_count: usize,
    /// Since when the peer has had a checkpoint to save, and has saved none.
    owed_since: Option<Instant>,
    /// The time of the latest planning round.
    now: Instant,
}

/// A point in the stream's copying.
#[derive(Clone, Copy, Debug)]
struct Mark {
    at: Instant,
    copied_bytes: u64,
}

/// Each epoch has a range of this many checkpoint numbers. That lasts for over ten years of
/// copying at full speed, and for over a century at one a second.
const NUMBERS_PER_EPOCH: u64 = 1 << 32;

/// Returns the number after which a new stream must number its checkpoints.
///
/// A number must never name two checkpoints. A peer that was rolled back has forgotten some, and a
/// later snapshot of it may bring them back, so counting on from the one it `resumed_from` is not
/// enough. `last_checkpoint_number` covers this process's earlier streams. Every restart and
/// handoff begins a new `epoch`, whose range lies above all numbers that earlier processes used.
pub(crate) fn highest_used_number(
    epoch: Epoch,
    last_checkpoint_number: u64,
    resumed_from: u64,
) -> u64 {
    let range_start = epoch.0.saturating_mul(NUMBERS_PER_EPOCH).min(COUNT_MAX / 2);
    range_start.max(last_checkpoint_number).max(resumed_from)
}

impl Checkpoints {
    /// Starts a stream whose first checkpoint follows `number`.
    pub(crate) fn after(number: u64, now: Instant) -> Self {
        let start = Mark {
            at: now,
            copied_bytes: 0,
        };
        Self {
            number,
            begun: start,
            copied_bytes: 0,
            unsaved: VecDeque::new(),
            saved: start,
            arrived_count: 0,
            saved_count: 0,
            owed_since: None,
            now,
        }
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    /// Records the time of a planning round, by which the other methods judge what is due.
    pub(crate) fn advance_to(&mut self, now: Instant) {
        self.now = now;
    }

    pub(crate) fn may_copy(&self) -> bool {
        !self.has_used(self.saved, UNSAVED_BYTES_MAX, UNSAVED_TIME_MAX)
    }

    /// Returns whether both `bytes` have been copied and `time` has passed since `mark`.
    fn has_used(&self, mark: Mark, bytes: u64, time: Duration) -> bool {
        self.copied_bytes - mark.copied_bytes >= bytes && self.now >= mark.at + time
    }

    pub(crate) fn count_copied(&mut self, bytes: u64) {
        self.copied_bytes += bytes;
    }

    /// Returns whether a routine checkpoint is due. Time alone never makes more than two unsaved.
    pub(crate) fn is_due(&self, has_blocks_to_copy: bool) -> bool {
        self.has_used(self.begun, CHECKPOINT_BYTES, CHECKPOINT_TIME)
            || (!has_blocks_to_copy && self.has_used(self.begun, FINAL_BYTES_MIN, Duration::ZERO))
            || (self.has_used(self.begun, 0, CHECKPOINT_INTERVAL) && self.unsaved.len() < 2)
    }

    /// Begins the next checkpoint, and returns its number.
    pub(crate) fn begin(&mut self, now: Instant) -> u64 {
        self.number += 1;
        self.begun = Mark {
            at: now,
            copied_bytes: self.copied_bytes,
        };
        self.unsaved.push_back((self.number, self.begun));
        self.number
    }

    /// Records that the peer has saved checkpoint `number`, and so all earlier ones.
    pub(crate) fn saved(&mut self, number: u64) {
        while let Some((_, mark)) = self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= number) {
            self.saved = mark;
            self.saved_count += 1;
            self.owed_since = (self.arrived_count > self.saved_count).then_some(self.now);
        }
    }

    /// Records that the next checkpoint has reached the peer.
    pub(crate) fn arrived(&mut self, now: Instant) {
        self.arrived_count += 1;
        if self.arrived_count > self.saved_count {
            self.owed_since.get_or_insert(now);
        }
    }

    /// Returns how long the peer has been working on one checkpoint.
    pub(crate) fn owed_for(&self, now: Instant) -> Duration {
        (self.owed_since).map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// Returns whether checkpoint `number` and all earlier ones have been saved.
    pub(crate) fn is_saved(&self, number: u64) -> bool {
        (self.unsaved.front()).is_none_or(|(unsaved, _)| *unsaved > number)
    }

    pub(crate) fn are_saved(&self) -> bool {
        self.unsaved.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies for ten seconds to a peer whose checkpoints each take `sync_millis` to be saved.
    /// Returns the share of the link that was used, and the most that was ever unsaved.
    fn outcome(bytes_per_milli: u64, sync_millis: u64) -> (f64, u64) {
        let start = Instant::now();
        let mut checkpoints = Checkpoints::after(0, start);
        let mut saving = VecDeque::new();
        let mut unsaved_bytes = 0;
        for millis in 0..10_000 {
            let now = start + Duration::from_millis(millis);
            checkpoints.advance_to(now);
            if let Some((number, _)) = saving.pop_front_if(|(_, done)| *done <= millis) {
                checkpoints.saved(number);
            }
            if checkpoints.may_copy() {
                checkpoints.count_copied(bytes_per_milli);
            }
            if checkpoints.is_due(true) {
                saving.push_back((checkpoints.begin(now), millis + sync_millis));
            }
            unsaved_bytes =
                unsaved_bytes.max(checkpoints.copied_bytes - checkpoints.saved.copied_bytes);
        }
        let share = checkpoints.copied_bytes as f64 / (10_000 * bytes_per_milli) as f64;
        (share, unsaved_bytes)
    }

    #[test]
    fn slow_syncs_do_not_hold_up_a_fast_link() {
        assert_eq!(outcome(3_125_000, 200).0, 1.0);
    }

    #[test]
    fn a_crash_costs_at_most_128_mib_or_half_a_second_of_the_link() {
        for bytes_per_milli in [30_000, 300_000, 3_125_000] {
            for sync_millis in [1, 200, 3000] {
                let (_, unsaved_bytes) = outcome(bytes_per_milli, sync_millis);
                assert!(unsaved_bytes <= (500 * bytes_per_milli).max(128 << 20));
            }
        }
    }
}
