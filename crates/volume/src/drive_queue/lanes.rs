//! Lets the lanes of one stream take turns on a drive.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use super::{DriveQueue, discount};
use crate::storage::Access;

/// A lane's frame counts as this many times smaller than a queued request. The lane spends most of its turn on waking up
/// and on checksums. With 2, a guest of depth 1 held a copy to half of 25 Gb/s (`journal/thin-disks.md`).
const LANE_DISCOUNT: u64 = 4;

/// The frames that the lanes of one stream have on a drive, each on a thread of its own.
///
/// A lane waits only for those of its own stream, and only while guests use the drive. A stream that hangs
/// can therefore slow other copies, but not stop them.
#[derive(Debug)]
pub struct LaneQueue {
    drive: Arc<DriveQueue>,
    access: Access,
    frames: Mutex<u64>,
    frame_ended: Condvar,
}

impl LaneQueue {
    /// Creates the queue of a stream that reads `drive`.
    pub fn for_reading(drive: &Arc<DriveQueue>) -> Self {
        Self::new(drive, Access::Read)
    }

    /// Creates the queue of a stream that writes to `drive`.
    pub fn for_writing(drive: &Arc<DriveQueue>) -> Self {
        Self::new(drive, Access::Write)
    }

    fn new(drive: &Arc<DriveQueue>, access: Access) -> Self {
        Self {
            drive: Arc::clone(drive),
            access,
            frames: Mutex::new(0),
            frame_ended: Condvar::new(),
        }
    }

    /// Blocks until the drive has room for a frame of `bytes`, and then runs `transfer`.
    pub fn in_turn<T>(&self, bytes: u64, transfer: impl FnOnce() -> T) -> T {
        let cost_bytes = bytes / (discount(self.access) * LANE_DISCOUNT);
        let mut has_more_room = false;
        let mut frames = self.frames.lock();
        self.frame_ended.wait_while(&mut frames, |frames| {
            let now = Instant::now();
            let rule = &mut self.drive.state(now).rule;
            let has_guests = rule.has_guests(now);
            has_more_room = !has_guests || rule.has_room(2 * cost_bytes, now);
            !rule.try_begin(cost_bytes, *frames > 0 && has_guests, now)
        });
        *frames += 1;
        drop(frames);
        if has_more_room {
            self.frame_ended.notify_one();
        }
        let began = Instant::now();
        let result = transfer();
        self.drive.end_copy_request(cost_bytes, began);
        *self.frames.lock() -= 1;
        self.frame_ended.notify_one();
        result
    }
}
