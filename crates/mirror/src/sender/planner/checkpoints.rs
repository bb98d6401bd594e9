//! Decides when to ask the peer to make the stream durable, and how far copying may run ahead of
//! what is durable.
//!
//! The interval and the sizes are judgements between the cost of syncs and the cost of a crash.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_ownership::Epoch;
use tidewater_volume::COUNT_MAX;

/// A checkpoint is due after this long, or after [`CHECKPOINT_BYTES`] have been copied.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const CHECKPOINT_BYTES: u64 = 24 << 20;
/// Copying waits while this much is unsaved. It bounds what must be sent again after a crash.
const UNSAVED_BYTES_MAX: u64 = 96 << 20;

/// The checkpoints of one stream. Their numbers only rise, and the peer saves them in order.
#[derive(Debug)]
pub(crate) struct Checkpoints {
    /// The highest number that has been used.
    number: u64,
    begun_at: Instant,
    copied_bytes: u64,
    /// The number of each checkpoint that is not yet saved, and `copied_bytes` when it began.
    unsaved: VecDeque<(u64, u64)>,
    /// How much of `copied_bytes` the peer has made durable.
    saved_bytes: u64,
}

/// Each epoch has a range of this many checkpoint numbers. At one checkpoint for every 24 MiB on a
/// 25 Gb/s link, that lasts for a year of copying, and for over a century at one a second.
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
        Self {
            number,
            begun_at: now,
            copied_bytes: 0,
            unsaved: VecDeque::new(),
            saved_bytes: 0,
        }
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    pub(crate) fn may_copy(&self) -> bool {
        self.copied_bytes - self.saved_bytes < UNSAVED_BYTES_MAX
    }

    pub(crate) fn count_copied(&mut self, bytes: u64) {
        self.copied_bytes += bytes;
    }

    /// Returns whether a routine checkpoint is due. Time alone never makes more than two unsaved.
    pub(crate) fn is_due(&self, now: Instant) -> bool {
        let covered_bytes = self
            .unsaved
            .back()
            .map_or(self.saved_bytes, |(_, bytes)| *bytes);
        self.copied_bytes - covered_bytes >= CHECKPOINT_BYTES
            || (now >= self.begun_at + CHECKPOINT_INTERVAL && self.unsaved.len() < 2)
    }

    /// Begins the next checkpoint, and returns its number.
    pub(crate) fn begin(&mut self, now: Instant) -> u64 {
        self.number += 1;
        self.begun_at = now;
        self.unsaved.push_back((self.number, self.copied_bytes));
        self.number
    }

    /// Records that the peer has saved checkpoint `number`, and so all earlier ones.
    pub(crate) fn saved(&mut self, number: u64) {
        while let Some((_, bytes)) = self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= number) {
            self.saved_bytes = bytes;
        }
    }

    pub(crate) fn are_saved(&self) -> bool {
        self.unsaved.is_empty()
    }
}
