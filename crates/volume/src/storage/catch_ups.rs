//! Decides which catch-up goes first, when those of a drive's standbys do not fit together.
//!
//! A catch-up frees its space only when it ends. So several can each stage a part, and then wait for
//! each other for ever. The one that has staged most keeps its place, and the others give way to it.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A catch-up that has neither taken room nor asked for it for this long is not waited for. Its owner may
/// be down. A stream that is refused tries again within a second, and the rest is a margin for a slow drive.
const IDLE_TIME_MAX: Duration = Duration::from_secs(20);

/// The unfinished catch-ups on one drive that have run out of room.
#[derive(Debug, Default)]
pub(crate) struct CrowdedCatchUps(Mutex<Vec<Weak<Mutex<Progress>>>>);

#[derive(Debug)]
struct Progress {
    staged_bytes: u64,
    active_at: Instant,
}

/// One standby's place among the [`CrowdedCatchUps`] of its drive.
#[derive(Debug, Default)]
pub(crate) struct Place(State);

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
}

fn is_active(progress: &Mutex<Progress>, now: Instant) -> bool {
    now.saturating_duration_since(progress.lock().active_at) < IDLE_TIME_MAX
}

impl Place {
    /// Notes that the standby's catch-up has found no room, with `staged_bytes` staged and `free_bytes`
    /// left on the drive. Returns whether it must be dropped for the sake of a larger one.
    pub(crate) fn must_give_way(
        &mut self,
        all: &CrowdedCatchUps,
        staged_bytes: u64,
        free_bytes: u64,
        now: Instant,
    ) -> bool {
        let mut all = all.0.lock();
        all.retain(|progress| progress.strong_count() > 0);
        let progress = Progress {
            staged_bytes,
            active_at: now,
        };
        let own = match &self.0 {
            State::Crowded(own) => {
                *own.lock() = progress;
                Arc::clone(own)
            }
            _ => {
                let own = Arc::new(Mutex::new(progress));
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
        matches!(self.0, State::Behind { .. })
    }

    /// Returns the free space without which the standby must not begin a catch-up now, if it is
    /// waiting for another. There is more than that only if somebody has made room.
    pub(crate) fn awaited_bytes(&self, now: Instant) -> Option<u64> {
        match &self.0 {
            State::Behind {
                first,
                shared_bytes,
            } => is_active(&*first.upgrade()?, now).then_some(*shared_bytes),
            _ => None,
        }
    }

    /// Whether others may be waiting for the standby's catch-up.
    pub(crate) fn is_crowded(&self) -> bool {
        matches!(self.0, State::Crowded(_))
    }

    /// Notes what the standby's catch-up has staged by `now`.
    pub(crate) fn note_staged(&self, staged_bytes: u64, now: Instant) {
        if let State::Crowded(own) = &self.0 {
            let own = &mut *own.lock();
            if std::mem::replace(&mut own.staged_bytes, staged_bytes) < staged_bytes {
                own.active_at = now;
            }
        }
    }

    /// Notes that the standby has no catch-up any more, so that those behind it may begin.
    pub(crate) fn leave(&mut self) {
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
}
