//! Lets the lanes of one stream take turns on a drive.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::{DriveQueue, discount};
use crate::storage::Access;

/// A lane's frame counts as this many times smaller than a queued request. The lane spends most of its turn on waking up
/// and on checksums. Frames that are written must also fit at their whole size (`journal/crowded-drives.md`).
const LANE_DISCOUNT: u64 = 4;
/// A guest's request waits behind the frames for about as long as one of their turns takes. While that is less than this,
/// a shorter queue costs the copy much and gains the guest nothing (`journal/crowded-drives.md`).
const QUICK_TURN: Duration = Duration::from_millis(1);
/// A source's reads also wait for its own guests' allocations and staged writes, so their turns are longer on a sound drive.
const QUICK_READING_TURN: Duration = Duration::from_millis(2);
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
    fn may_wait(&self, quick_turn: Duration) -> bool {
        self.on_drive > 0 && self.mean_turn.is_none_or(|time| time >= quick_turn)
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
        let (quick_turn, bytes) = match self.access {
            Access::Read => (QUICK_READING_TURN, cost_bytes),
            Access::Write => (QUICK_TURN, bytes),
        };
        let mut has_more_room = false;
        let mut frames = self.frames.lock();
        self.frame_ended.wait_while(&mut frames, |frames| {
            let now = Instant::now();
            let rule = &mut self.drive.state(now).rule;
            let may_wait = frames.may_wait(quick_turn) && rule.has_guests(now);
            let fits = |count| {
                rule.frame_bytes + count * bytes <= rule.limit_bytes(now)
                    && rule.has_room(count * cost_bytes, now)
            };
            has_more_room = !may_wait || fits(2);
            let may_go = (!may_wait || fits(1)) && rule.try_begin(cost_bytes, false, now);
            rule.frame_bytes += bytes * u64::from(may_go);
            !may_go
        });
        frames.on_drive += 1;
        drop(frames);
        if has_more_room {
            self.frame_ended.notify_one();
        }
        let began = Instant::now();
        let result = transfer();
        self.drive.state.lock().rule.frame_bytes -= bytes;
        self.drive.end_copy_request(cost_bytes, began);
        self.frames.lock().end_turn(began.elapsed());
        self.frame_ended.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use super::*;
    use crate::drive_queue::DriveGuest;

    #[test]
    fn slow_writes_beside_a_guest_of_depth_one_go_one_frame_at_a_time() {
        let drive = Arc::default();
        let (guest, lanes) = (DriveGuest::new(&drive), LaneQueue::for_writing(&drive));
        let _request = guest.begin_request();
        let on_drive = AtomicU64::new(0);
        let write = || {
            assert_eq!(on_drive.fetch_add(1, SeqCst), 0);
            std::thread::sleep(2 * QUICK_TURN);
            on_drive.fetch_sub(1, SeqCst);
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| lanes.in_turn(512 << 10, write));
            }
        });
    }

    #[test]
    fn frames_wait_for_guests_until_turns_have_proved_quick_and_again_after_a_slow_one() {
        let mut frames = Frames {
            on_drive: 4,
            mean_turn: None,
        };
        assert!(frames.may_wait(QUICK_TURN));
        let verdicts = [500, 2500, 10_000].map(|micros| {
            frames.end_turn(Duration::from_micros(micros));
            frames.may_wait(QUICK_TURN)
        });
        assert_eq!(verdicts, [false, false, true]);
    }
}
