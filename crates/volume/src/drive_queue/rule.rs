//! Decides how much the copies may have on a drive. Nothing here does I/O or reads a clock.
//!
//! A drive serves requests roughly in their order of arrival. So a guest's request waits behind
//! whatever the copies have queued, and each side's share of a busy drive is its share of the queue.
//! The rule has three parts:
//!
//! - The copies may queue about as much as the guests do. A few guests then meet a short queue, and a
//!   crowd of them cannot shut the copies out.
//! - The copies queue less the longer that guests' staged writes wait for the drive.
//! - A guest that makes one request after another is slowed by any queue at all. Beside such a guest
//!   the copies use the drive fully for a few milliseconds, and then leave it alone for as long.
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
const STAGED_WAIT: Duration = Duration::from_millis(13);
/// How long the copies use the drive before they rest.
const BURST_TIME: Duration = Duration::from_millis(5);
/// A rest lasts as long as the burst before it, including the time that its last requests took. A
/// request that hung makes it no longer than this.
const REST_TIME_MAX: Duration = Duration::from_millis(20);
/// A report of a guest's state holds for this long.
const REPORT_TIME: Duration = Duration::from_millis(50);

/// What a copy must do about its next request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Make the request now.
    Go,
    /// Ask again when an earlier request of the same thread has ended.
    Wait,
    /// Ask again at this time.
    RestUntil(Instant),
}

/// The state of the rule for one drive.
#[derive(Debug, Default)]
pub(super) struct Rule {
    queued_bytes: u64,
    /// The most requests that guests have lately had at once.
    pub guest_requests: u64,
    /// How long staged writes had waited at the worst recent report, and until when that holds.
    staged: Option<(Duration, Instant)>,
    /// Until when the drive counts as having a guest that makes one request after another.
    serial_until: Option<Instant>,
    /// When the latest burst began, and when the rest after it ends.
    burst: Option<(Instant, Instant)>,
}

impl Rule {
    /// Records that the oldest staged write of a disk has `waited` this long.
    pub(super) fn note_staged_wait(&mut self, waited: Duration, now: Instant) {
        if waited >= self.staged_wait(now) {
            self.staged = Some((waited, now + BURST_TIME));
        }
    }

    /// Records that a guest has spent most of its time waiting for one request after another.
    pub(super) fn note_serial_guest(&mut self, now: Instant) {
        self.serial_until = Some(now + REPORT_TIME);
    }

    /// Returns whether guests keep the copies from using the drive fully.
    pub(super) fn is_limited(&self, now: Instant) -> bool {
        self.has_serial_guest(now) || self.limit_bytes(now) < QUEUE_BYTES_MAX
    }

    /// Returns how much the copies may queue, outside a rest.
    pub(super) fn limit_bytes(&self, now: Instant) -> u64 {
        let beside_requests = match self.guest_requests {
            _ if self.has_serial_guest(now) => QUEUE_BYTES_MAX,
            0 => QUEUE_BYTES_MAX,
            requests => QUEUE_BYTES_MIN + requests * BYTES_PER_GUEST_REQUEST,
        };
        let micros = |time: Duration| u64::try_from(time.as_micros()).unwrap_or(u64::MAX);
        let waited = self.staged_wait(now).max(STAGED_WAIT);
        beside_requests.min(QUEUE_BYTES_MAX * micros(STAGED_WAIT) / micros(waited))
    }

    /// Decides about a request, and counts it as queued if it may go. A thread that `has_requests` on
    /// the drive already can wait for those, and any other may exceed the limit.
    pub(super) fn begin(&mut self, cost_bytes: u64, has_requests: bool, now: Instant) -> Verdict {
        if self.has_serial_guest(now) {
            match self.burst {
                Some((start, _)) if now < start + BURST_TIME => {}
                Some((_, rest_end)) if now < rest_end && has_requests => return Verdict::Wait,
                Some((_, rest_end)) if now < rest_end => return Verdict::RestUntil(rest_end),
                _ => self.burst = Some((now, now + 2 * BURST_TIME)),
            }
        }
        if has_requests && self.queued_bytes + cost_bytes > self.limit_bytes(now) {
            return Verdict::Wait;
        }
        self.queued_bytes += cost_bytes;
        Verdict::Go
    }

    /// Records that a request which was allowed to go has ended.
    pub(super) fn end(&mut self, cost_bytes: u64, now: Instant) {
        self.queued_bytes -= cost_bytes;
        if let Some((start, rest_end)) = self.burst.as_mut().filter(|(_, end)| now < *end) {
            let latest = *start + BURST_TIME + REST_TIME_MAX;
            *rest_end = (now + (now - *start)).clamp(*rest_end, latest);
        }
    }

    fn has_serial_guest(&self, now: Instant) -> bool {
        self.serial_until.is_some_and(|until| now < until)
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
        assert_eq!(rule.limit_bytes(now + BURST_TIME), QUEUE_BYTES_MAX);
    }

    #[test]
    fn a_request_that_hangs_leaves_another_thread_one_request_at_a_time() {
        let mut rule = Rule::default();
        let now = Instant::now();
        assert_eq!(rule.begin(QUEUE_BYTES_MAX, false, now), Verdict::Go);
        assert_eq!(rule.begin(4096, false, now), Verdict::Go);
        assert_eq!(rule.begin(4096, true, now), Verdict::Wait);
    }

    #[test]
    fn beside_a_serial_guest_copies_rest_for_as_long_as_they_had_the_drive() {
        let mut rule = Rule::default();
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        rule.note_serial_guest(start);
        assert_eq!(rule.begin(4096, false, start), Verdict::Go);
        assert_eq!(rule.begin(4096, true, at(6)), Verdict::Wait);
        rule.end(4096, at(7));
        assert_eq!(rule.begin(4096, false, at(7)), Verdict::RestUntil(at(14)));
        assert_eq!(rule.begin(4096, false, at(14)), Verdict::Go);
        assert_eq!(rule.begin(4096, true, start + REPORT_TIME), Verdict::Go);
        assert!(!rule.is_limited(start + REPORT_TIME));
    }
}
