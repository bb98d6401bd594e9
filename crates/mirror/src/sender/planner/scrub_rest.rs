//! Makes a scrub rest while guests wait for slow points, so that the standby is judged without it.
//!
//! A verification excuses every late point, and a scrub may last for days. A rest goes on for as long as points stay
//! slow. Rests take at most a fifth of the time, so a distant standby is still scrubbed.

use std::time::{Duration, Instant};

/// A rest ends once no guest has waited for a slow point for this long.
const QUIET: Duration = Duration::from_millis(1500);
/// A standby that limps is given up within about 12 s.
const REST_MAX: Duration = Duration::from_secs(20);
/// The next rest begins no sooner than this many times the length of the last one after it.
const WORK_FACTOR: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct ScrubRest {
    /// Whether guests were held during the part that was scrubbed last.
    is_wanted: bool,
    /// When the latest rest began, and when it ends.
    latest: Option<(Instant, Instant)>,
}

impl ScrubRest {
    /// Notes that guests have waited for a slow point.
    pub(super) fn note_held(&mut self, is_scrubbing: bool, now: Instant) {
        self.is_wanted |= is_scrubbing;
        if let Some((began, end)) = self.latest.as_mut().filter(|(_, end)| now < *end) {
            *end = (now + QUIET).min(*began + REST_MAX);
        }
    }

    /// Returns whether the next part may be scrubbed now.
    pub(super) fn allows_part(&mut self, now: Instant) -> bool {
        let has_worked =
            (self.latest).is_none_or(|(began, end)| now >= end + WORK_FACTOR * (end - began));
        if std::mem::take(&mut self.is_wanted) && has_worked {
            self.latest = Some((now, now + QUIET));
        }
        self.latest.is_none_or(|(_, end)| now >= end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the seconds out of 200 in which the scrub rests, if guests are held when `is_held` says so.
    fn seconds_of_rest(is_held: impl Fn(bool) -> bool) -> usize {
        let (mut rest, start) = (ScrubRest::default(), Instant::now());
        let rests = (0..200).filter(|second| {
            let now = start + Duration::from_secs(*second);
            let is_scrubbing = rest.allows_part(now);
            if is_held(is_scrubbing) {
                rest.note_held(is_scrubbing, now);
            }
            !is_scrubbing
        });
        rests.count()
    }

    #[test]
    fn a_scrub_rests_only_while_guests_are_held_and_never_for_good() {
        assert_eq!(seconds_of_rest(|_| false), 0);
        assert_eq!(seconds_of_rest(|_| true), 40);
    }
}
