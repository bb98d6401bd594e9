//! What the copies to and from one drive share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_volume::DriveQueue;

use crate::pacing::inspectors::Inspectors;
use crate::pacing::precedence::Precedence;
use crate::pacing::rests::Rests;

/// How often a copy that waits for room on a slow drive looks again. It is less than a request takes there.
const SLOW_DRIVE_POLL: Duration = Duration::from_millis(4);

/// Shares one drive among copies, and between them and guests. By default the copies never rest.
#[derive(Debug, Default)]
pub struct DriveShare {
    /// Which of the copies that leave the drive may plan more reads.
    pub(crate) precedence: Precedence,
    /// How much the copies may have on the drive at once.
    pub queue: Arc<DriveQueue>,
    rests: Option<Mutex<Rests>>,
    pub(crate) inspectors: Inspectors,
}

impl DriveShare {
    /// Creates the share of a drive whose guests may lose `loss_percent` of their rate to bulk copies.
    pub fn new(loss_percent: u8) -> Self {
        let rests = Rests::new(f64::from(loss_percent.max(1)) / 100.0, Instant::now());
        Self {
            rests: (loss_percent < 100).then(|| rests.into()),
            ..Self::default()
        }
    }

    /// Returns how long a bulk copy must leave the drive to its guests, before it asks again. A slow drive has no
    /// rests, because its copies have few requests anyway, and it may be about to fail.
    fn rest_time(&self) -> Duration {
        let Some(rests) = &self.rests else {
            return Duration::ZERO;
        };
        let mut rests = rests.lock();
        // The counters are read now, so a caller's older time would distort the guests' rates.
        let now = Instant::now();
        match self.queue.slow_room(now) {
            Some(_) => Duration::ZERO,
            None => rests.delay(|| self.queue.usage(now), now),
        }
    }

    /// Waits until a bulk copy may use the drive.
    pub async fn rest(&self) {
        while let Some(time) = Some(self.rest_time()).filter(|time| !time.is_zero()) {
            tokio::time::sleep(time).await;
        }
    }

    /// Returns how long a bulk copy that has `unread` batches must wait before it plans another.
    pub(crate) fn read_delay(&self, unread: u64, now: Instant) -> Duration {
        match self.queue.slow_room(now) {
            Some(room) if room.used.max(unread) >= room.allowed => SLOW_DRIVE_POLL,
            _ => self.rest_time(),
        }
    }

    /// Returns whether bulk copies are being held back for the drive's guests.
    pub(crate) fn is_yielding(&self, now: Instant) -> bool {
        self.queue.slow_room(now).is_some()
            || (self.rests.as_ref()).is_some_and(|rests| rests.lock().is_yielding(now))
    }
}
