//! When to ask the peer to make things durable, and how far ahead of that copying may run.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_ownership::Epoch;
use tidewater_volume::COUNT_MAX;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const CHECKPOINT_BYTES: u64 = 24 << 20;
/// Copying waits rather than leave more unsaved than this. It bounds what a crash resends.
const UNSAVED_BYTES_MAX: u64 = 96 << 20;

#[derive(Debug)]
pub(crate) struct Checkpoints {
    number: u64,
    begun_at: Instant,
    copied_bytes: u64,
    /// Those not yet saved, with `copied_bytes` as it was at each.
    unsaved: VecDeque<(u64, u64)>,
    saved_bytes: u64,
}

/// Each epoch has a range of this many checkpoint numbers. At one checkpoint for every 24 MiB on a
/// 25 Gb/s link, that lasts for a year of copying, and for over a century at one a second.
const NUMBERS_PER_EPOCH: u64 = 1 << 32;

/// The number after which a new stream must number its checkpoints.
///
/// A number must never name two checkpoints. A peer that was rolled back has forgotten some, and a
/// later snapshot of it may bring them back, so counting on from the one it `resumed_from` is not
/// enough. `last_checkpoint_number` covers this process's earlier streams. Every restart and handoff begins a new
/// `epoch`, whose range lies above all numbers that earlier processes used.
pub(crate) fn highest_used_number(
    epoch: Epoch,
    last_checkpoint_number: u64,
    resumed_from: u64,
) -> u64 {
    let range_start = epoch.0.saturating_mul(NUMBERS_PER_EPOCH).min(COUNT_MAX / 2);
    range_start.max(last_checkpoint_number).max(resumed_from)
}

impl Checkpoints {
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

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        let covered_bytes = self
            .unsaved
            .back()
            .map_or(self.saved_bytes, |(_, bytes)| *bytes);
        self.copied_bytes - covered_bytes >= CHECKPOINT_BYTES
            || (now >= self.begun_at + CHECKPOINT_INTERVAL && self.unsaved.len() < 2)
    }

    pub(crate) fn begin(&mut self, now: Instant) -> u64 {
        self.number += 1;
        self.begun_at = now;
        self.unsaved.push_back((self.number, self.copied_bytes));
        self.number
    }

    pub(crate) fn saved(&mut self, number: u64) {
        while let Some((_, bytes)) = self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= number) {
            self.saved_bytes = bytes;
        }
    }

    pub(crate) fn are_saved(&self) -> bool {
        self.unsaved.is_empty()
    }
}
