//! Estimates how much data the first pass has yet to reach.
//!
//! Counting it would mean walking the extents of the whole image. So it is sampled once, when the
//! stream opens, and adjusted for what is copied and for what the guest adds to a thin disk.

use std::time::{Duration, Instant};

/// Asking for the image's size costs one system call. Progress is reported no more often than this.
const MEASURE_INTERVAL: Duration = Duration::from_millis(100);

/// The estimate for one stream. The planner reports each copy batch and each new measurement to it.
#[derive(Debug)]
pub(super) struct FirstPass {
    unscanned_bytes: u64,
    added_bytes: u64,
    deferred_bytes: u64,
    last: Measurement,
    measured_at: Instant,
}

/// Two counters whose rise tells how much data the guest has added ahead of the first pass.
#[derive(Clone, Copy, Debug)]
pub(super) struct Measurement {
    /// This also rises when a hole behind the first pass is filled.
    pub allocated_bytes: u64,
    /// This also rises when data ahead of the first pass is overwritten.
    pub written_ahead_bytes: u64,
}

impl FirstPass {
    pub(super) fn new(unscanned_bytes: u64, last: Measurement, now: Instant) -> Self {
        Self {
            unscanned_bytes,
            added_bytes: 0,
            deferred_bytes: 0,
            last,
            measured_at: now,
        }
    }

    pub(super) fn unscanned_bytes(&self) -> u64 {
        self.unscanned_bytes
    }

    /// How much data has appeared ahead of the pass since the stream opened.
    pub(super) fn added_bytes(&self) -> u64 {
        self.added_bytes
    }

    /// How much data the pass has left for the next, because the guest keeps rewriting it.
    pub(super) fn deferred_bytes(&self) -> u64 {
        self.deferred_bytes
    }

    /// Counts a copy batch, and the data that the pass skipped on the way to it.
    pub(super) fn count_copy_batch(&mut self, data_bytes: u64, deferred_bytes: u64) {
        self.unscanned_bytes = self
            .unscanned_bytes
            .saturating_sub(data_bytes + deferred_bytes);
        self.deferred_bytes += deferred_bytes;
    }

    /// Returns whether the guest has written ahead of the pass, and the last measurement is old.
    pub(super) fn needs_measuring(&self, written_ahead_bytes: u64, now: Instant) -> bool {
        written_ahead_bytes > self.last.written_ahead_bytes
            && now >= self.measured_at + MEASURE_INTERVAL
    }

    /// Adds the data that has appeared ahead of the pass. Each counter overstates that amount, so
    /// the smaller rise is used.
    pub(super) fn measured(&mut self, measurement: Measurement, now: Instant) {
        let allocated = measurement
            .allocated_bytes
            .saturating_sub(self.last.allocated_bytes);
        let added = allocated.min(measurement.written_ahead_bytes - self.last.written_ahead_bytes);
        self.unscanned_bytes += added;
        self.added_bytes += added;
        self.last = measurement;
        self.measured_at = now;
    }
}
