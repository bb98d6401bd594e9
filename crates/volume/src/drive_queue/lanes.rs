//! Lets the lanes of one stream take turns on a drive.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::{DriveQueue, discount};
use crate::storage::Access;

/// A lane's frame counts as this many times smaller than a queued request. The lane spends most of its turn on waking up
/// and on checksums. With 2, a guest of depth 1 held a copy to half of 25 Gb/s (`journal/thin-disks.md`).
const LANE_DISCOUNT: u64 = 4;
/// A guest's request waits behind the frames for about as long as one of their turns takes. While that is less than this,
/// a shorter queue costs the copy much and gains the guest nothing (`journal/scattered-disks.md`).
const QUICK_TURN: Duration = Duration::from_millis(2);
/// Each turn makes the earlier ones count for one part in this many less. The value is a judgement.
const FORGETTING: u32 = 8;

/// The frames that the lanes of one stream have on a drive, each on a thread of its own.
///
/// A lane waits only for those of its own stream, and only while guests use the drive and turns are not quick. A stream that hangs
/// can therefore slow other copies, but not stop them.
#[derive(Debug)]
pub struct LaneQueue {
    drive: Arc<DriveQueue>,
    access: Access,
    frames: Mutex<Frames>,
    frame_ended: Condvar,
}

#[derive(Debug, Default)]
struct Frames {
    on_drive: u64,
    /// How long the latest turns have taken.
    mean_turn: Option<Duration>,
}

impl Frames {
    /// Whether a further frame must wait if guests leave no room for it.
    fn may_wait(&self) -> bool {
        self.on_drive > 0 && self.mean_turn.is_none_or(|time| time >= QUICK_TURN)
    }

    fn end_turn(&mut self, took: Duration) {
        self.on_drive -= 1;
        let mean = self.mean_turn.unwrap_or(took);
        self.mean_turn = Some(mean - mean / FORGETTING + took / FORGETTING);
    }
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
            frames: Mutex::default(),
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
            let may_wait = frames.may_wait() && rule.has_guests(now);
            has_more_room = !may_wait || rule.has_room(2 * cost_bytes, now);
            !rule.try_begin(cost_bytes, may_wait, now)
        });
        frames.on_drive += 1;
        drop(frames);
        if has_more_room {
            self.frame_ended.notify_one();
        }
        let began = Instant::now();
        let result = transfer();
        self.drive.end_copy_request(cost_bytes, began);
        self.frames.lock().end_turn(began.elapsed());
        self.frame_ended.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_wait_for_guests_until_turns_have_proved_quick_and_again_after_a_slow_one() {
        let mut frames = Frames {
            on_drive: 4,
            mean_turn: None,
        };
        assert!(frames.may_wait());
        let verdicts = [1, 5, 20].map(|millis| {
            frames.end_turn(Duration::from_millis(millis));
            frames.may_wait()
        });
        assert_eq!(verdicts, [false, false, true]);
    }
}
