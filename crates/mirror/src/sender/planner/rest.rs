//! Lets a background move rest between passes, so that blocks which the guest rewrites are sent once.

use std::time::{Duration, Instant};

/// A rest ends once this fraction of the disk's data is dirty.
const DIRTY_DIVISOR: u64 = 100;
/// A rest also ends after this long.
const REST_MAX: Duration = Duration::from_secs(10);

/// Whether a background move is making a pass or resting.
#[derive(Debug, Default)]
pub(crate) struct Rest {
    pass: u64,
    until: Option<Instant>,
}

impl Rest {
    pub(crate) fn is_resting(&self) -> bool {
        self.until.is_some()
    }

    /// Begins a rest after each pass from the second on, and ends it when the next pass is due.
    pub(crate) fn observe(&mut self, pass: u64, dirty_bytes: u64, data_bytes: u64, now: Instant) {
        if pass > 2 && std::mem::replace(&mut self.pass, pass) != pass {
            self.until = Some(now + REST_MAX);
        }
        self.until
            .take_if(|until| now >= *until || dirty_bytes >= data_bytes / DIRTY_DIVISOR);
    }
}
