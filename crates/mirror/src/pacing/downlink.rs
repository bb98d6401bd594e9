//! Keeps a share of what a host can receive for the standbys on that host.
//!
//! Each sender limits only its own link, so several of them together can fill a receiver's. TCP then
//! gives a standby no more than any one move gets, and often less. So once a standby is late, its host
//! reads the other streams more slowly, and TCP's flow control passes that on to their senders. They
//! leave the standbys' whole share free while a standby is late, and what standbys use for a while after.
//!
//! The lag that a standby has after its host's restart is not the moves' doing, so it first gets a moment to catch up.
//! Nothing is delayed at other times, because a host is told only what its link can send, and it may
//! be able to receive more. The constants are judgements.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::HostName;

/// The share of the link that all streams together may use. The rest lets a standby's connection speed up.
const USABLE_SHARE: f64 = 0.9;
/// The share of the link that the other streams keep, whatever standbys need.
const COPIES_SHARE_MIN: f64 = 0.3;
/// With fewer hosts sending, a standby that is late is probably held up by something else.
const SENDERS_MIN: usize = 3;
/// A standby with more lag than this is late. A current one that is written to shows about a third of it.
const LATE_SECONDS: f64 = 1.0;
/// How long a standby still counts as late, or a host as sending. Lag is learnt at least once a second.
const RECENT: Duration = Duration::from_secs(2);
/// How long the share is kept after a standby was last late.
const RESERVATION_TIME: Duration = Duration::from_secs(30);
/// Time on the link that was left unused can be made up for this long.
const BURST_TIME: Duration = Duration::from_millis(50);
/// The longest pause of one stream. Its sender takes 1.5 s of silence for a loss.
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// The receiving side of one host's link. It never sleeps or reads a clock.
#[derive(Debug)]
pub struct Downlink {
    bytes_per_second: Option<u64>,
    started_at: Instant,
    reservation: Mutex<Option<Reservation>>,
}

#[derive(Debug)]
struct Reservation {
    late_at: Instant,
    /// When a standby last received data. No share is kept for those whose owners are down. One that is starved
    /// receives nothing either, so the start of the reservation counts too.
    standby_heard_at: Instant,
    /// The hosts that have sent data recently, and when.
    senders: HashMap<HostName, Instant>,
    /// What standbys have received that the other streams have yet to make room for.
    standby_bytes: f64,
    /// When the link will have carried all that has been counted.
    busy_until: Instant,
}

impl Downlink {
    /// Describes the link of an agent that starts `now`. Without a rate, no stream is ever delayed.
    pub fn new(bytes_per_second: Option<u64>, now: Instant) -> Self {
        Self {
            bytes_per_second,
            started_at: now,
            reservation: Mutex::default(),
        }
    }

    /// Takes in the lag of one of this host's standbys.
    pub fn observe_lag(&self, seconds: f64, now: Instant) {
        let has_had_time = now >= self.started_at + RECENT;
        if seconds > LATE_SECONDS && has_had_time && self.bytes_per_second.is_some() {
            let new = || Reservation {
                late_at: now,
                standby_heard_at: now,
                senders: HashMap::new(),
                standby_bytes: 0.0,
                busy_until: now,
            };
            self.reservation.lock().get_or_insert_with(new).late_at = now;
        }
    }

    /// Returns whether streams must report what they receive to [`Downlink::count`].
    pub fn is_reserved(&self, now: Instant) -> bool {
        let mut reservation = self.reservation.lock();
        reservation.take_if(|reservation| now >= reservation.late_at + RESERVATION_TIME);
        reservation.is_some()
    }

    /// Counts data that has come `from` a host, and returns how long its stream must pause. The stream
    /// of a standby that has a recovery point never pauses.
    pub fn count(&self, from: &HostName, is_standby: bool, bytes: u64, now: Instant) -> Duration {
        let mut reservation = self.reservation.lock();
        let Some((reservation, rate)) = reservation.as_mut().zip(self.bytes_per_second) else {
            return Duration::ZERO;
        };
        let (bytes, rate) = (bytes as f64, rate.max(1) as f64);
        let is_recent = |at: Instant| now < at + RECENT;
        reservation.senders.insert(from.clone(), now);
        reservation.senders.retain(|_, at| is_recent(*at));
        if is_standby {
            reservation.standby_heard_at = now;
            let most = rate * PAUSE_MAX.as_secs_f64();
            reservation.standby_bytes = (reservation.standby_bytes + bytes).min(most);
            return Duration::ZERO;
        }
        if reservation.senders.len() < SENDERS_MIN || !is_recent(reservation.standby_heard_at) {
            return Duration::ZERO;
        }
        let mut room = bytes * (USABLE_SHARE / COPIES_SHARE_MIN - 1.0);
        if !is_recent(reservation.late_at) {
            room = room.min(reservation.standby_bytes);
        }
        reservation.standby_bytes = (reservation.standby_bytes - room).max(0.0);
        let time = Duration::from_secs_f64((bytes + room) / (rate * USABLE_SHARE));
        let start = (reservation.busy_until).max(now.checked_sub(BURST_TIME).unwrap_or(now));
        reservation.busy_until = (start + time).min(now + PAUSE_MAX);
        reservation.busy_until.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 100_000_000;

    /// The share of the link that the moves of `senders` get together in 20 s, if each could fill it.
    /// Meanwhile a standby receives `standby_percent` of the link. It was late at the start, or `is_late`
    /// throughout.
    fn moves_share(senders: &[&str], standby_percent: u64, is_late: bool) -> f64 {
        let link = Downlink::new(Some(RATE), Instant::now());
        let start = Instant::now() + 2 * RECENT;
        link.observe_lag(2.0, start - RECENT);
        let mut moves = Vec::from_iter(senders.iter().map(|host| (host.parse().unwrap(), start)));
        let owner = "owner".parse().unwrap();
        let mut received = 0;
        for tick in 0..20_000 {
            let now = start + Duration::from_millis(tick);
            link.observe_lag(if is_late { 2.0 } else { 0.3 }, now);
            if standby_percent > 0 {
                link.count(&owner, true, RATE / 1000 * standby_percent / 100, now);
            }
            for (host, until) in moves.iter_mut().filter(|(_, until)| *until <= now) {
                *until = now + link.count(host, false, RATE / 1000, now);
                received += RATE / 1000;
            }
        }
        (received as f64 / (20 * RATE) as f64 * 10.0).round() / 10.0
    }

    #[test]
    fn moves_leave_a_late_standby_its_whole_share_and_afterwards_what_it_uses() {
        assert_eq!(moves_share(&["a", "b", "c"], 10, true), 0.3);
        assert_eq!(moves_share(&["a", "b", "c"], 20, false), 0.7);
        assert_eq!(moves_share(&["a", "b", "c"], 90, false), 0.3);
    }

    #[test]
    fn moves_are_not_slowed_for_a_standby_that_they_cannot_be_holding_up() {
        assert_eq!(moves_share(&["a", "b", "c"], 0, true), 3.0);
        assert_eq!(moves_share(&["a"], 30, true), 1.0);
    }

    #[test]
    fn a_standby_that_is_late_from_a_reboot_slows_no_move_unless_it_stays_late() {
        let started = Instant::now();
        let link = Downlink::new(Some(RATE), started);
        link.observe_lag(900.0, started + RECENT / 2);
        assert!(!link.is_reserved(started + RECENT));
        link.observe_lag(901.0, started + RECENT);
        assert!(link.is_reserved(started + RECENT));
    }

    #[test]
    fn the_reservation_lasts_only_for_a_while_after_a_standby_was_late() {
        let link = Downlink::new(Some(RATE), Instant::now());
        let now = Instant::now() + RECENT;
        link.observe_lag(0.3, now);
        assert!(!link.is_reserved(now));
        link.observe_lag(2.0, now);
        assert!(link.is_reserved(now + RESERVATION_TIME / 2));
        assert!(!link.is_reserved(now + RESERVATION_TIME));
    }
}
