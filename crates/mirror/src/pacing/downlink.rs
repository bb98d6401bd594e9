//! Keeps a share of what a host can receive for the standbys on that host.
//!
//! Each sender limits only its own link, so several of them together can fill a receiver's. TCP then
//! gives a standby no more than any one move gets. So while a standby is late, its host reads the other
//! streams more slowly, and TCP's flow control passes that on to their senders.
//!
//! Nothing is delayed at other times, because a host is told only what its link can send, and it may
//! be able to receive more. The constants are judgements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The share of the link that all streams together may use. The rest lets a standby's connection speed up.
const USABLE_SHARE: f64 = 0.9;
/// The most that standbys take away from the other streams, as a share of the link.
const STANDBY_SHARE: f64 = 0.5;
/// A standby with more lag than this is late. A current one shows up to about a second.
const LATE_SECONDS: f64 = 1.5;
/// How long the share is kept after a standby was last late.
const RESERVATION_TIME: Duration = Duration::from_secs(30);
/// The share is not kept for standbys that have received no data for this long, such as those whose
/// owners are down.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// Time on the link that was left unused can be made up for this long.
const BURST_TIME: Duration = Duration::from_millis(50);
/// The longest pause of one stream. Its sender takes 1.5 s of silence for a loss.
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// The receiving side of one host's link. It never sleeps or reads a clock.
#[derive(Debug)]
pub struct Downlink {
    bytes_per_second: Option<u64>,
    reservation: Mutex<Option<Reservation>>,
}

#[derive(Debug)]
struct Reservation {
    until: Instant,
    standby_heard_at: Option<Instant>,
    /// When the link will have carried all that has been counted.
    busy_until: Instant,
    /// The same for the standbys' share alone.
    share_busy_until: Instant,
}

impl Downlink {
    /// Describes a link of the given rate. Without a rate, no stream is ever delayed.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self {
            bytes_per_second,
            reservation: Mutex::default(),
        }
    }

    /// Takes in the lag of one of this host's standbys.
    pub fn observe_lag(&self, seconds: f64, now: Instant) {
        if seconds > LATE_SECONDS {
            let mut reservation = self.reservation.lock();
            let new = Reservation {
                until: now,
                standby_heard_at: None,
                busy_until: now,
                share_busy_until: now,
            };
            reservation.get_or_insert(new).until = now + RESERVATION_TIME;
        }
    }

    /// Returns whether streams must report what they receive to the two methods below.
    pub fn is_reserved(&self, now: Instant) -> bool {
        let mut reservation = self.reservation.lock();
        reservation.take_if(|reservation| now >= reservation.until);
        reservation.is_some() && self.bytes_per_second.is_some()
    }

    /// Counts data that a standby has received. A standby is never delayed.
    pub fn count_standby(&self, bytes: u64, now: Instant) {
        if let Some(reservation) = &mut *self.reservation.lock() {
            reservation.standby_heard_at = Some(now);
            if reservation.share_busy_until <= now + PAUSE_MAX {
                let in_share = self.time(bytes, STANDBY_SHARE);
                occupy(&mut reservation.share_busy_until, in_share, now);
                let on_link = self.time(bytes, USABLE_SHARE);
                occupy(&mut reservation.busy_until, on_link, now);
            }
        }
    }

    /// Counts data that any other stream has received, and returns how long that stream must pause.
    pub fn count_copy(&self, bytes: u64, now: Instant) -> Duration {
        let mut reservation = self.reservation.lock();
        let is_used = |reservation: &&mut Reservation| {
            (reservation.standby_heard_at).is_some_and(|at| now < at + IDLE_TIME)
        };
        let Some(Reservation { busy_until, .. }) = reservation.as_mut().filter(is_used) else {
            return Duration::ZERO;
        };
        occupy(busy_until, self.time(bytes, USABLE_SHARE), now);
        *busy_until = (*busy_until).min(now + PAUSE_MAX);
        busy_until.saturating_duration_since(now)
    }

    /// How long `bytes` take at `share` of the link's rate.
    fn time(&self, bytes: u64, share: f64) -> Duration {
        let rate = self.bytes_per_second.unwrap_or(u64::MAX).max(1);
        Duration::from_secs_f64(bytes as f64 / (rate as f64 * share))
    }
}

fn occupy(busy_until: &mut Instant, time: Duration, now: Instant) {
    *busy_until = (*busy_until).max(now.checked_sub(BURST_TIME).unwrap_or(now)) + time;
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 100_000_000;

    /// The share of the link that four moves get together in 20 s, if each could fill it, while a
    /// standby with this lag receives `standby_percent` of the link.
    fn moves_share(lag_seconds: f64, standby_percent: u64) -> f64 {
        let link = Downlink::new(Some(RATE));
        let start = Instant::now();
        link.observe_lag(lag_seconds, start);
        let mut paused_until = [start; 4];
        let mut received = 0;
        for tick in 0..20_000 {
            let now = start + Duration::from_millis(tick);
            if standby_percent > 0 {
                link.count_standby(RATE / 1000 * standby_percent / 100, now);
            }
            for until in paused_until.iter_mut().filter(|until| **until <= now) {
                *until = now + link.count_copy(RATE / 1000, now);
                received += RATE / 1000;
            }
        }
        (received as f64 / (20 * RATE) as f64 * 10.0).round() / 10.0
    }

    #[test]
    fn moves_leave_a_late_standby_what_it_uses_up_to_half_of_the_link() {
        assert_eq!(moves_share(2.0, 30), 0.6);
        assert_eq!(moves_share(2.0, 90), 0.4);
    }

    #[test]
    fn moves_are_not_slowed_for_a_standby_that_is_current_or_is_sent_nothing() {
        assert_eq!(moves_share(0.5, 30), 4.0);
        assert_eq!(moves_share(60.0, 0), 4.0);
    }

    #[test]
    fn the_reservation_ends_once_no_standby_has_been_late_for_a_while() {
        let link = Downlink::new(Some(RATE));
        let now = Instant::now();
        link.observe_lag(2.0, now);
        assert!(link.is_reserved(now + RESERVATION_TIME / 2));
        assert!(!link.is_reserved(now + RESERVATION_TIME));
    }
}
