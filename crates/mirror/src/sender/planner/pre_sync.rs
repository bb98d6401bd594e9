//! The syncs that come before a handoff, so that the sync within the guest's pause is short.
//!
//! `journal/convergence.md` tells what went wrong on slow disks. The thresholds are judgements,
//! which this file's tests check against a model of a disk.

use std::time::{Duration, Instant};

use crate::pacing::bytes_in;

/// A sync of this length is acceptable within the guest's pause, and ends the pre-sync.
const SHORT_SYNC: Duration = Duration::from_millis(8);
/// If syncs stay this long, slowing the guest is better than pausing it for one of them.
const LONG_SYNC: Duration = Duration::from_millis(400);
/// Bounds the rounds, apart from those that wait for a busy device.
const ROUNDS_MAX: u32 = 12;
/// A sync of this length may have met a burst of other work on the device. The handoff waits for
/// the burst to pass.
pub(crate) const BUSY_SYNC: Duration = Duration::from_millis(40);
/// The longest wait for a busy device. Handoffs that met the kernel's periodic write-back took 300
/// to 480 ms without the wait, and at most 159 ms with it.
pub(crate) const BUSY_DEVICE_TIMEOUT: Duration = Duration::from_secs(2);

/// The guest is never limited to less than this, which is 16 writes of 4 KiB.
const BYTES_PER_SECOND_MIN: u64 = 64 << 10;
/// A write that has waited for [`LONG_WAIT`], as after a large one, is let in if this rate allows it.
const LENIENT_BYTES_PER_SECOND: u64 = 1 << 20;
const LONG_WAIT: Duration = Duration::from_millis(400);
/// A round that takes this long may never end, so it stops slowing the guest.
const ROUND_TIMEOUT: Duration = Duration::from_secs(60);

/// Decides how many rounds of syncing precede a handoff.
///
/// Each round is one checkpoint. It has to sync only what arrived during the previous round, so the
/// rounds get shorter. If the peer's disk is too slow for that, the guest is limited to a third of
/// the rate at which that disk syncs.
#[derive(Debug)]
pub(crate) struct PreSync {
    /// Until this time, a busy device is waited for.
    wait_until: Instant,
    /// When this round began.
    started: Instant,
    /// When this round's checkpoint went to the socket. Large writes ahead of it can delay that.
    sent_at: Instant,
    /// The value of `Backpressure::written` when this round began.
    written_at_start: u64,
    /// Its value when the previous round began. This round syncs the writes between the two.
    written_at_previous_start: u64,
    /// How long the previous round took, if this round can be compared with it.
    last: Option<Duration>,
    rounds: u32,
    /// The rate to which the guest is limited, once that has become necessary.
    bytes_per_second: Option<u64>,
}

impl PreSync {
    pub(crate) fn new(written: u64, now: Instant) -> Self {
        Self {
            wait_until: now + BUSY_DEVICE_TIMEOUT,
            started: now,
            sent_at: now,
            written_at_start: written,
            written_at_previous_start: written,
            last: None,
            rounds: 0,
            bytes_per_second: None,
        }
    }

    /// Records that this round's checkpoint is going to the socket.
    pub(crate) fn checkpoint_sent(&mut self, now: Instant) {
        self.sent_at = now;
    }

    /// Ends a round, and returns whether another is worthwhile. `travel` is how much of the round's
    /// time was spent on the link, and not in the peer's sync.
    pub(crate) fn needs_another_round(
        &mut self,
        written: u64,
        travel: Duration,
        now: Instant,
    ) -> bool {
        let took = now.saturating_duration_since(self.sent_at.max(self.started));
        let has_shrunk = self.last.is_none_or(|last| took < last * 3 / 4);
        let must_slow = !has_shrunk && took >= LONG_SYNC && self.bytes_per_second.is_none();
        if must_slow {
            let synced_bytes = u128::from(self.written_at_start - self.written_at_previous_start);
            self.bytes_per_second = u64::try_from(synced_bytes * 1000 / took.as_millis() / 3).ok();
        }
        self.started = now;
        self.written_at_previous_start = self.written_at_start;
        self.written_at_start = written;
        // The next round still has what the guest wrote at full speed.
        self.last = (!must_slow).then_some(took);
        if took >= BUSY_SYNC + travel && now < self.wait_until {
            return true;
        }
        self.rounds += 1;
        took > SHORT_SYNC && self.rounds < ROUNDS_MAX && (has_shrunk || must_slow)
    }

    /// Returns the limit for `Backpressure::written`, if the guest must be slowed. It has `written` this much,
    /// and its next write has `waited` this long. The limit keeps rising, so it never stops the guest.
    pub(crate) fn backpressure_limit(
        &self,
        waited: Duration,
        written: u64,
        now: Instant,
    ) -> Option<u64> {
        let time = now.saturating_duration_since(self.started);
        let rate = self.bytes_per_second.filter(|_| time < ROUND_TIMEOUT)?;
        let limit = |least| self.written_at_start + (64 << 10) + bytes_in(time, rate.max(least));
        let strict = limit(BYTES_PER_SECOND_MIN);
        Some(match waited >= LONG_WAIT {
            true => (written + 1).clamp(strict, limit(LENIENT_BYTES_PER_SECOND)),
            false => strict,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last sync's length in milliseconds, and whether the guest was slowed. Rates are in bytes
    /// a millisecond, and every sync takes `fixed` more than its bytes do.
    fn pre_sync(guest: u64, disk: u64, fixed: u64) -> (u64, bool) {
        let mut now = Instant::now();
        let mut written = 0;
        let mut unsynced = guest * 1000;
        let mut pre_sync = PreSync::new(written, now);
        loop {
            let took = fixed + unsynced / disk;
            now += Duration::from_millis(took);
            let limit = pre_sync.backpressure_limit(Duration::ZERO, written, now);
            unsynced = (guest * took).min(limit.map_or(u64::MAX, |limit| limit - written));
            written += unsynced;
            if !pre_sync.needs_another_round(written, Duration::ZERO, now) {
                return (fixed + unsynced / disk, limit.is_some());
            }
        }
    }

    #[test]
    fn a_disk_that_outruns_the_guest_gets_to_a_short_sync_with_no_slowing() {
        assert_eq!(pre_sync(100_000, 1_000_000, 1), (1, false));
    }

    #[test]
    fn a_guest_that_outruns_the_disk_is_slowed_until_the_sync_is_short() {
        let (millis, was_slowed) = pre_sync(100_000, 50_000, 1);
        assert!(was_slowed && millis < 50, "{millis} ms");
    }

    #[test]
    fn so_is_a_guest_of_200_writes_a_second_on_a_disk_of_100() {
        let (millis, was_slowed) = pre_sync(800, 400, 10);
        assert!(was_slowed && millis < 400, "{millis} ms");
    }

    #[test]
    fn a_burst_of_other_work_on_the_device_is_sat_out() {
        let mut now = Instant::now();
        let mut pre_sync = PreSync::new(0, now);
        let decisions = [100, 300, 300, 300, 2].map(|millis| {
            now += Duration::from_millis(millis);
            pre_sync.needs_another_round(0, Duration::ZERO, now)
        });
        assert_eq!(decisions, [true, true, true, true, false]);
    }

    #[test]
    fn a_disk_that_is_slow_for_any_sync_is_not_waited_for_for_ever() {
        assert_eq!(pre_sync(1000, 1_000_000, 700).0, 700);
    }
}
