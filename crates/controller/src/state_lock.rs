//! The lock around a controller's [`State`]. `journal/scale.md` has the measurements behind it.

use std::ops::{Deref, DerefMut};
use std::panic::Location;
use std::time::{Duration, Instant};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::cluster::State;

/// A holder that keeps the lock for longer than this is logged.
const LONG_HOLD: Duration = Duration::from_millis(5);
/// How often a brief reader that has had to queue tries again to join the readers.
const JOIN_INTERVAL: Duration = Duration::from_micros(500);

/// A readers-writer lock that logs its long holders.
#[derive(Debug)]
pub(crate) struct StateLock(RwLock<State>);

/// A hold of the lock, which ends when this is dropped.
#[derive(Debug)]
pub(crate) struct Hold<Guard> {
    guard: Guard,
    since: Instant,
    by: &'static Location<'static>,
}

impl StateLock {
    pub(crate) fn new(state: State) -> Self {
        Self(RwLock::new(state))
    }

    #[track_caller]
    pub(crate) fn read(&self) -> Hold<RwLockReadGuard<'_, State>> {
        Hold::new(self.0.read())
    }

    /// Joins the present readers even if a writer is waiting for them.
    #[track_caller]
    pub(crate) fn read_briefly(&self) -> Hold<RwLockReadGuard<'_, State>> {
        // A reader in the queue would wait for each writer ahead of it, and so for their long readers.
        loop {
            if let Some(guard) = self.0.try_read_recursive_for(JOIN_INTERVAL) {
                return Hold::new(guard);
            }
        }
    }

    #[track_caller]
    pub(crate) fn write(&self) -> Hold<RwLockWriteGuard<'_, State>> {
        Hold::new(self.0.write())
    }
}

impl<Guard> Hold<Guard> {
    #[track_caller]
    fn new(guard: Guard) -> Self {
        Self {
            guard,
            since: Instant::now(),
            by: Location::caller(),
        }
    }

    fn log_if_long(&self) {
        let time = self.since.elapsed();
        if time > LONG_HOLD {
            let seconds = time.as_secs_f64();
            tracing::debug!(seconds, by = %self.by, "the state was locked for long");
        }
    }
}

impl Hold<RwLockWriteGuard<'_, State>> {
    /// Gives those who are waiting a turn, if this writer has had the lock for a millisecond.
    pub(crate) fn take_turns(&mut self) {
        if self.since.elapsed() >= Duration::from_millis(1) {
            self.log_if_long();
            RwLockWriteGuard::bump(&mut self.guard);
            self.since = Instant::now();
        }
    }
}

impl<Guard> Drop for Hold<Guard> {
    fn drop(&mut self) {
        self.log_if_long();
    }
}

impl<Guard: Deref> Deref for Hold<Guard> {
    type Target = Guard::Target;

    fn deref(&self) -> &Self::Target {
        &self.guard
    }
}

impl<Guard: DerefMut> DerefMut for Hold<Guard> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.guard
    }
}
