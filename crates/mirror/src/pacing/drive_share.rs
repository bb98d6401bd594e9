//! Shares a host's drive between copying and guests, by a fixed rule.
//!
//! A guest's request waits behind whatever the copies have already given the drive. So the rule
//! limits how much that is, and not how fast the copies go. Copying fills an idle drive, and costs a
//! guest's request about the time of one small transfer. `journal/device.md` has the measurements.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::pacing::precedence::Precedence;

/// What the copies of a host may have on its drive while no guest waits for it.
const ALONE: Depth = Depth {
    requests: 4,
    request_bytes: 512 << 10,
};
/// What they may have there while guests wait for it too.
const BESIDE_GUESTS: Depth = Depth {
    requests: 2,
    request_bytes: 256 << 10,
};
/// How much a receiver writes in one turn while guests wait. It is more than is read at once, because
/// the drive runs empty after each turn. With 512 KiB, a move filled only half of a fast link.
pub(crate) const WRITE_TURN_BYTES: u64 = 2 << 20;
/// Guests count as waiting for this long after the last sign of it. The value is a judgement.
const GUESTS_WAIT_FOR: Duration = Duration::from_millis(20);
/// A request waits no longer than this for its turn. An imported image may be on another device, and
/// if that hangs, it must not stop the copies of other disks. The value is a judgement.
const TURN_TIMEOUT: Duration = Duration::from_millis(100);

/// How many requests copying may have on a drive at once, and how large they may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Depth {
    pub requests: usize,
    pub request_bytes: u64,
}

impl Depth {
    fn bytes(self) -> u64 {
        self.requests as u64 * self.request_bytes
    }
}

/// The limit that all copies to and from one host's drive share. They take turns in order of arrival.
#[derive(Debug)]
pub struct DriveShare {
    /// Which of the copies that leave this host may plan more reads.
    pub(crate) precedence: Precedence,
    created: Instant,
    /// Until when guests count as waiting, in milliseconds since `created`.
    guests_until_millis: AtomicU64,
    turns: Mutex<Turns>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Turns {
    on_drive_bytes: u64,
    /// The tickets of the requests that wait, oldest first.
    waiting: VecDeque<u64>,
    next_ticket: u64,
}

impl Default for DriveShare {
    fn default() -> Self {
        Self {
            precedence: Precedence::default(),
            created: Instant::now(),
            guests_until_millis: 0.into(),
            turns: Mutex::default(),
            changed: Condvar::new(),
        }
    }
}

impl DriveShare {
    /// Records that a guest depends on the drive's latency now, as it does when it reads or flushes.
    /// It is cheap enough to call for each request.
    pub fn note_waiting_guest(&self, now: Instant) {
        let until = self.millis(now + GUESTS_WAIT_FOR);
        // Most calls only read, so that guests' threads do not contend for the cache line.
        if self.guests_until_millis.load(Relaxed) < until {
            self.guests_until_millis.store(until, Relaxed);
        }
    }

    /// Returns whether copying is held to the lower depth.
    pub(crate) fn has_waiting_guests(&self, now: Instant) -> bool {
        self.millis(now) < self.guests_until_millis.load(Relaxed)
    }

    pub(crate) fn depth(&self, now: Instant) -> Depth {
        if self.has_waiting_guests(now) {
            BESIDE_GUESTS
        } else {
            ALONE
        }
    }

    /// Blocks until the drive has room for `bytes`, and then runs `transfer`. A transfer that is
    /// larger than the limit runs alone.
    pub(crate) fn in_turn<T>(&self, bytes: u64, transfer: impl FnOnce() -> T) -> T {
        self.wait_for_turn(bytes, Instant::now() + TURN_TIMEOUT);
        let result = transfer();
        self.turns.lock().on_drive_bytes -= bytes;
        self.changed.notify_all();
        result
    }

    fn wait_for_turn(&self, bytes: u64, deadline: Instant) {
        let mut turns = self.turns.lock();
        let ticket = turns.next_ticket;
        turns.next_ticket += 1;
        turns.waiting.push_back(ticket);
        let must_wait =
            |turns: &mut Turns| !turns.may_start(ticket, bytes, self.depth(Instant::now()));
        self.changed
            .wait_while_until(&mut turns, must_wait, deadline);
        turns.waiting.retain(|waiting| *waiting != ticket);
        turns.on_drive_bytes += bytes;
        self.changed.notify_all();
    }

    fn millis(&self, at: Instant) -> u64 {
        let since = at.saturating_duration_since(self.created);
        u64::try_from(since.as_millis()).unwrap_or(u64::MAX)
    }
}

impl Turns {
    fn may_start(&self, ticket: u64, bytes: u64, depth: Depth) -> bool {
        let has_room = self.on_drive_bytes == 0 || self.on_drive_bytes + bytes <= depth.bytes();
        has_room && self.waiting.front() == Some(&ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_has_the_lower_depth_only_while_guests_wait() {
        let drive = DriveShare::default();
        let now = Instant::now();
        assert_eq!(drive.depth(now), ALONE);
        drive.note_waiting_guest(now);
        assert_eq!(drive.depth(now + GUESTS_WAIT_FOR / 2), BESIDE_GUESTS);
        assert_eq!(drive.depth(now + GUESTS_WAIT_FOR), ALONE);
    }

    #[test]
    fn the_oldest_transfer_starts_once_it_fits_or_the_drive_is_empty() {
        let turns = |on_drive_bytes| Turns {
            on_drive_bytes,
            waiting: [7, 8].into(),
            next_ticket: 9,
        };
        assert!(turns(256 << 10).may_start(7, 256 << 10, BESIDE_GUESTS));
        assert!(!turns(256 << 10).may_start(8, 4096, BESIDE_GUESTS));
        assert!(!turns(512 << 10).may_start(7, 4096, BESIDE_GUESTS));
        assert!(turns(0).may_start(7, 8 << 20, BESIDE_GUESTS));
    }

    #[test]
    fn a_transfer_that_hangs_does_not_stop_the_others() {
        let drive = DriveShare::default();
        drive.in_turn(ALONE.bytes(), || drive.in_turn(ALONE.bytes(), || {}));
        assert_eq!(drive.turns.lock().on_drive_bytes, 0);
    }
}
