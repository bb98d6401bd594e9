//! Decides how much the copies may have on a drive. Nothing here does I/O or reads a clock.
//!
//! A drive serves requests roughly in their order of arrival. So a guest's request waits behind
//! whatever the copies have queued, and each side's share of a busy drive is its share of the queue.
//! The rule has two parts:
//!
//! - The copies may queue about as much as the guests do. A few guests then meet a short queue, and a
//!   crowd of them cannot shut the copies out.
//! - The copies queue less the longer that guests' staged writes wait for the drive.
//!
//! `journal/device.md` has the measurements behind the constants.

use std::time::{Duration, Instant};

/// What the copies may queue on a drive that is theirs, and the most that they ever may.
pub(super) const QUEUE_BYTES_MAX: u64 = 2 << 20;
/// What they may queue beside guests, however few requests those have.
const QUEUE_BYTES_MIN: u64 = 512 << 10;
/// What each request of a guest adds to that.
const BYTES_PER_GUEST_REQUEST: u64 = 64 << 10;
/// The copies' queue shrinks in proportion as staged writes wait longer than this.
const STAGED_WAIT: Duration = Duration::from_millis(18);
/// A report of how long staged writes have waited holds for this long.
const REPORT_TIME: Duration = Duration::from_millis(5);

/// The state of the rule for one drive.
#[derive(Debug, Default)]
pub(super) struct Rule {
    queued_bytes: u64,
    /// The most requests that guests have lately had at once.
    pub guest_requests: u64,
    /// How long staged writes had waited at the worst recent report, and until when that holds.
    staged: Option<(Duration, Instant)>,
}

impl Rule {
    /// Records that the oldest staged write of a disk has `waited` this long.
    pub(super) fn note_staged_wait(&mut self, waited: Duration, now: Instant) {
        if waited >= self.staged_wait(now) {
            self.staged = Some((waited, now + REPORT_TIME));
        }
    }

    /// Returns whether guests keep the copies from using the drive fully.
    pub(super) fn is_limited(&self, now: Instant) -> bool {
        self.limit_bytes(now) < QUEUE_BYTES_MAX
    }

    pub(super) fn has_guests(&self, now: Instant) -> bool {
        self.guest_requests > 0 || self.is_limited(now)
    }

    pub(super) fn has_room(&self, cost_bytes: u64, now: Instant) -> bool {
        self.queued_bytes + cost_bytes <= self.limit_bytes(now)
    }

    /// Returns how much the copies may queue.
    pub(super) fn limit_bytes(&self, now: Instant) -> u64 {
        let beside_requests = match self.guest_requests {
            0 => QUEUE_BYTES_MAX,
            requests => QUEUE_BYTES_MIN + requests * BYTES_PER_GUEST_REQUEST,
        };
        let micros = |time: Duration| u64::try_from(time.as_micros()).unwrap_or(u64::MAX);
        let waited = self.staged_wait(now).max(STAGED_WAIT);
        beside_requests.min(QUEUE_BYTES_MAX * micros(STAGED_WAIT) / micros(waited))
    }

    /// Returns whether a request may go now, and if so counts it as queued. A thread that `has_requests`
    /// on the drive already can wait for those, and any other may exceed the limit.
    pub(super) fn try_begin(&mut self, cost_bytes: u64, has_requests: bool, now: Instant) -> bool {
        let may_go = !has_requests || self.has_room(cost_bytes, now);
        if may_go {
            self.queued_bytes += cost_bytes;
        }
        may_go
    }

    /// Records that a request which was allowed to go has ended.
    pub(super) fn end(&mut self, cost_bytes: u64) {
        self.queued_bytes -= cost_bytes;
    }

    fn staged_wait(&self, now: Instant) -> Duration {
        let recent = self.staged.filter(|(_, until)| now < *until);
        recent.map_or(Duration::ZERO, |(waited, _)| waited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_queue_more_as_guests_do_and_fully_on_a_drive_without_guests() {
        let limit_kib = |guest_requests| {
            let rule = Rule {
                guest_requests,
                ..Rule::default()
            };
            rule.limit_bytes(Instant::now()) >> 10
        };
        assert_eq!([0, 1, 8, 100].map(limit_kib), [2048, 576, 1024, 2048]);
    }

    #[test]
    fn the_disk_whose_staged_writes_wait_longest_shortens_the_queue_for_a_while() {
        let mut rule = Rule::default();
        let now = Instant::now();
        rule.note_staged_wait(4 * STAGED_WAIT, now);
        rule.note_staged_wait(Duration::ZERO, now);
        assert_eq!(rule.limit_bytes(now), QUEUE_BYTES_MAX / 4);
        assert_eq!(rule.limit_bytes(now + REPORT_TIME), QUEUE_BYTES_MAX);
    }

    #[test]
    fn a_request_that_hangs_leaves_another_thread_one_request_at_a_time() {
        let mut rule = Rule::default();
        let now = Instant::now();
        assert!(rule.try_begin(QUEUE_BYTES_MAX, false, now));
        assert!(rule.try_begin(4096, false, now));
        assert!(!rule.try_begin(4096, true, now));
    }
}
