//! Decides which catch-up goes first, when those of a drive's standbys do not fit together.
//!
//! A catch-up frees its space only when it ends. So several can each stage a part, and then wait for
//! each other for ever. The one that has staged most keeps its place, and the others give way to it.
//! If it cannot end even then, it steps aside for them until the drive has more room.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A catch-up that has neither taken room nor asked for it for this long is not waited for. Its owner may
/// be down. A stream that is refused tries again within a second, and the rest is a margin for a slow drive.
const IDLE_TIME_MAX: Duration = Duration::from_secs(20);

/// A catch-up that has stepped aside is tried again after this long even without more room, because it may
/// have become smaller. Each try reads the whole disk, and holds the others up. The value is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(3600);

/// The unfinished catch-ups on one drive that have run out of room.
#[derive(Debug, Default)]
pub struct CrowdedCatchUps {
    list: Mutex<Vec<Weak<Mutex<Progress>>>>,
    /// When a copy that has staged little or nothing was last kept waiting for room.
    waiter_at: Mutex<Option<Instant>>,
}

impl CrowdedCatchUps {
    /// Notes that a copy which has nothing to give up lacks room.
    pub fn note_waiter(&self, now: Instant) {
        *self.waiter_at.lock() = Some(now);
    }
}

#[derive(Debug)]
struct Progress {
    staged_bytes: u64,
    active_at: Instant,
    grown_at: Instant,
}

/// One standby's place among the [`CrowdedCatchUps`] of its drive.
#[derive(Debug, Default)]
pub struct Place(State);

#[derive(Debug, Default)]
enum State {
    #[default]
    Uncrowded,
    Crowded(Arc<Mutex<Progress>>),
    /// The standby has dropped its catch-up for the sake of `first`.
    Behind {
        first: Weak<Mutex<Progress>>,
        /// The room that all of the catch-ups had together.
        shared_bytes: u64,
    },
    /// The standby has dropped a catch-up that did not fit even alone.
    Aside {
        needed_bytes: u64,
        since: Instant,
    },
}

fn is_active(progress: &Mutex<Progress>, now: Instant) -> bool {
    now.saturating_duration_since(progress.lock().active_at) < IDLE_TIME_MAX
}

impl Place {
    /// Notes that the standby's catch-up has found no room, with `staged_bytes` staged and `free_bytes`
    /// left on the drive. Returns whether it must be dropped for the sake of a larger one.
    pub fn must_give_way(
        &mut self,
        all: &CrowdedCatchUps,
        staged_bytes: u64,
        free_bytes: u64,
        now: Instant,
    ) -> bool {
        let mut all = all.list.lock();
        all.retain(|progress| progress.strong_count() > 0);
        self.note_staged(staged_bytes, now);
        let own = match &self.0 {
            State::Crowded(own) => {
                own.lock().active_at = now;
                Arc::clone(own)
            }
            _ => {
                let own = Arc::new(Mutex::new(Progress {
                    staged_bytes,
                    active_at: now,
                    grown_at: now,
                }));
                all.push(Arc::downgrade(&own));
                own
            }
        };
        let active = all.iter().filter_map(Weak::upgrade);
        let active = Vec::from_iter(active.filter(|progress| is_active(progress, now)));
        let staged = |progress: &&Arc<Mutex<Progress>>| progress.lock().staged_bytes;
        let first = active.iter().max_by_key(staged);
        self.0 = match first.filter(|first| !Arc::ptr_eq(first, &own)) {
            Some(first) => State::Behind {
                first: Arc::downgrade(first),
                shared_bytes: free_bytes + active.iter().map(|it| staged(&it)).sum::<u64>(),
            },
            None => State::Crowded(own),
        };
        self.is_behind()
    }

    /// Returns whether a catch-up that need not give way must be dropped all the same, because it has got no
    /// further since the others had time to give way, and a copy is waiting. It then waits for `needed_bytes`.
    pub fn must_step_aside(
        &mut self,
        all: &CrowdedCatchUps,
        needed_bytes: u64,
        now: Instant,
    ) -> bool {
        let State::Crowded(own) = &self.0 else {
            return false;
        };
        let stuck_at = own.lock().grown_at + IDLE_TIME_MAX;
        let is_in_the_way = *all.waiter_at.lock() >= Some(stuck_at);
        if is_in_the_way {
            self.0 = State::Aside {
                needed_bytes,
                since: now,
            };
        }
        is_in_the_way
    }

    /// Whether the standby has given way to another's catch-up.
    pub fn is_behind(&self) -> bool {
        matches!(self.0, State::Behind { .. })
    }

    /// Returns the free space without which the standby must not begin a catch-up now, if it has
    /// dropped one. There is more than that only if somebody has made room.
    pub fn awaited_bytes(&self, now: Instant) -> Option<u64> {
        match &self.0 {
            State::Behind {
                first,
                shared_bytes,
            } => is_active(&*first.upgrade()?, now).then_some(*shared_bytes),
            State::Aside {
                needed_bytes,
                since,
            } => (now < *since + RETRY_INTERVAL).then_some(*needed_bytes),
            _ => None,
        }
    }

    /// Whether others may be waiting for the standby's catch-up.
    pub fn is_crowded(&self) -> bool {
        matches!(self.0, State::Crowded(_))
    }

    /// Notes what the standby's catch-up has staged by `now`.
    pub fn note_staged(&self, staged_bytes: u64, now: Instant) {
        if let State::Crowded(own) = &self.0 {
            let own = &mut *own.lock();
            if std::mem::replace(&mut own.staged_bytes, staged_bytes) < staged_bytes {
                (own.active_at, own.grown_at) = (now, now);
            }
        }
    }

    /// Notes that the standby has no catch-up any more, so that those behind it may begin.
    pub fn leave(&mut self) {
        self.0 = State::Uncrowded;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catch_up_whose_stream_has_stopped_is_not_waited_for() {
        let (all, now) = (CrowdedCatchUps::default(), Instant::now());
        let (mut large, mut small) = (Place::default(), Place::default());
        assert!(!large.must_give_way(&all, 20, 1, now));
        assert!(small.must_give_way(&all, 10, 1, now));
        assert_eq!(small.awaited_bytes(now), Some(31));

        let later = now + IDLE_TIME_MAX;
        assert_eq!(small.awaited_bytes(later), None);
        assert!(!small.must_give_way(&all, 10, 1, later));
    }

    #[test]
    fn a_catch_up_that_cannot_end_steps_aside_once_another_copy_waits() {
        let (all, now) = (CrowdedCatchUps::default(), Instant::now());
        let mut large = Place::default();
        let mut is_dropped = |staged_bytes, now| {
            large.must_give_way(&all, staged_bytes, 1, now) || large.must_step_aside(&all, 40, now)
        };
        all.note_waiter(now);
        assert!(!is_dropped(20, now));
        assert!(!is_dropped(20, now + IDLE_TIME_MAX), "nobody is waiting");
        all.note_waiter(now + IDLE_TIME_MAX);
        assert!(!is_dropped(30, now + IDLE_TIME_MAX), "it has grown");

        let later = now + 2 * IDLE_TIME_MAX;
        all.note_waiter(later);
        assert!(is_dropped(30, later));
        assert_eq!(large.awaited_bytes(later), Some(40));
        assert_eq!(large.awaited_bytes(later + RETRY_INTERVAL), None);
    }
}
