//! Decides how much the copies may have on a drive. Nothing here does I/O or reads a clock.
//!
//! A drive serves requests roughly in their order of arrival. So a guest's request waits behind
//! whatever the copies have queued, and each side's share of a busy drive is its share of the queue.
//! The rule has three parts:
//!
//! - The copies may queue about as much as the guests do. A few guests then meet a short queue, and a
//!   crowd of them cannot shut the copies out.
//! - The copies queue less the longer that guests' staged writes wait for the drive.
//! - On a *slow* drive each request lengthens every guest's wait noticeably, whatever its size. The copies
//!   there have one request for every four of the guests', and always one.
//!
//! `journal/device.md` and `journal/rests.md` have the measurements behind the constants.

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
/// A drive is slow once this many of the copies' requests in a row have each taken this long. One quick request
/// ends that, so a drive that only stalls now and then is not slow.
const SLOW_STREAK: u32 = 4;
pub(super) const SLOW_REQUEST: Duration = Duration::from_millis(8);
/// A slow drive's rule lapses once no guest has come for this long. It also does once no request has ended for this much
/// longer than the last one took, so that a request which hangs cannot stop the other copies.
const SLOW_LAPSE: Duration = Duration::from_secs(5);
const GUEST_REQUESTS_PER_SLOW_REQUEST: u64 = 4;

/// How many requests the copies have on a slow drive, and how many they may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlowRoom {
    /// The requests that are on the drive.
    pub used: u64,
    /// The most that there should be.
    pub allowed: u64,
}

/// The state of the rule for one drive.
#[derive(Debug, Default)]
pub(super) struct Rule {
    queued_bytes: u64,
    queued_requests: u64,
    /// What lanes count their own frames as, among those requests.
    pub frame_bytes: u64,
    /// When that number last changed, and for how long it had been above zero by then.
    changed_at: Option<Instant>,
    occupied: Duration,
    /// How many requests in a row have been slow, and until when that counts.
    slow_streak: Option<(u32, Instant)>,
    /// The most requests that guests have lately had at once.
    guest_requests: u64,
    guest_seen_at: Option<Instant>,
    /// Whether most of their recent requests were slow.
    pub guests_find_it_slow: bool,
    /// How long staged writes had waited at the worst recent report, and until when that holds.
    staged: Option<(Duration, Instant)>,
}

impl Rule {
    /// Records the most `requests` that guests have lately had at once.
    pub(super) fn note_guest_requests(&mut self, requests: u64, now: Instant) {
        self.guest_requests = requests;
        if self.has_guests(now) {
            self.guest_seen_at = Some(now);
        }
    }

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
        match self.slow_room(now) {
            Some(room) => room.used < room.allowed,
            None => self.queued_bytes + cost_bytes <= self.limit_bytes(now),
        }
    }

    /// Returns the copies' room in requests, if the drive is slow and has guests.
    pub(super) fn slow_room(&self, now: Instant) -> Option<SlowRoom> {
        let is_slow = self.streak(now) >= SLOW_STREAK;
        let applies = is_slow && now < self.guest_seen_at? + SLOW_LAPSE;
        applies.then(|| SlowRoom {
            used: self.queued_requests,
            allowed: (self.guest_requests / GUEST_REQUESTS_PER_SLOW_REQUEST).max(1),
        })
    }

    /// Returns for how long in all the copies have had a request on the drive, and for how long they have now had none.
    pub(super) fn occupancy(&self, now: Instant) -> (Duration, Duration) {
        let unchanged = now.saturating_duration_since(self.changed_at.unwrap_or(now));
        match self.queued_requests {
            0 => (self.occupied, unchanged),
            _ => (self.occupied + unchanged, Duration::ZERO),
        }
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
            self.set_queued_requests(self.queued_requests + 1, now);
        }
        may_go
    }

    /// Records that a request which was allowed to go when it `began` has ended.
    pub(super) fn end(&mut self, cost_bytes: u64, began: Instant, now: Instant) {
        self.queued_bytes -= cost_bytes;
        self.set_queued_requests(self.queued_requests - 1, now);
        let took = now - began;
        let streak = match took >= SLOW_REQUEST {
            true => self.streak(began).saturating_add(1),
            false => 0,
        };
        self.slow_streak = Some((streak, now + took + SLOW_LAPSE));
    }

    /// Returns how many requests in a row have been slow. Until the copies have tried the drive, they take the guests' word.
    fn streak(&self, now: Instant) -> u32 {
        let is_hung =
            self.queued_requests > 0 && self.changed_at.is_some_and(|at| now >= at + SLOW_LAPSE);
        match self.slow_streak {
            Some((streak, until)) if now < until => streak,
            _ if self.guests_find_it_slow && !is_hung => SLOW_STREAK,
            _ => 0,
        }
    }

    fn set_queued_requests(&mut self, requests: u64, now: Instant) {
        (self.occupied, _) = self.occupancy(now);
        self.changed_at = self.changed_at.max(Some(now));
        self.queued_requests = requests;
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

    /// Makes `count` small requests, one after another, beside guests that have `guest_requests`.
    fn copy(
        rule: &mut Rule,
        now: &mut Instant,
        count: u32,
        latency: Duration,
        guest_requests: u64,
    ) {
        for _ in 0..count {
            assert!(rule.try_begin(4096, false, *now));
            rule.end(4096, *now, *now + latency);
            *now += latency;
            rule.note_guest_requests(guest_requests, *now);
        }
    }

    #[test]
    fn a_slow_drive_takes_one_request_for_every_four_of_its_guests() {
        let room_beside = |guest_requests| {
            let (rule, now) = (&mut Rule::default(), &mut Instant::now());
            copy(rule, now, SLOW_STREAK, SLOW_REQUEST, guest_requests);
            (0..100)
                .filter(|_| rule.try_begin(4096, true, *now))
                .count()
        };
        assert_eq!([0, 1, 7, 40].map(room_beside), [100, 1, 1, 10]);
    }

    #[test]
    fn a_drive_is_no_longer_slow_after_one_quick_request_or_once_a_request_hangs() {
        let (rule, now) = (&mut Rule::default(), &mut Instant::now());
        copy(rule, now, SLOW_STREAK, Duration::from_secs(1), 1);
        assert!(rule.slow_room(*now).is_some());
        copy(rule, now, 1, Duration::from_millis(1), 1);
        assert_eq!(rule.slow_room(*now), None);

        copy(rule, now, SLOW_STREAK, SLOW_REQUEST, 1);
        *now += SLOW_REQUEST + SLOW_LAPSE;
        rule.note_guest_requests(1, *now);
        assert_eq!(rule.slow_room(*now), None);
    }

    #[test]
    fn the_guests_word_counts_until_a_copy_has_tried_the_drive() {
        let (rule, now) = (&mut Rule::default(), &mut Instant::now());
        rule.note_guest_requests(1, *now);
        rule.guests_find_it_slow = true;
        assert!(rule.slow_room(*now).is_some());
        copy(rule, now, 1, SLOW_REQUEST, 1);
        assert!(rule.slow_room(*now).is_some());
        copy(rule, now, 1, Duration::from_millis(1), 1);
        assert_eq!(rule.slow_room(*now), None);
    }
}
