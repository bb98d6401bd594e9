//! The lock around a controller's [`State`], which shares its time among three kinds of holder.
//!
//! - *Scans* read much, for tens of milliseconds in a large fleet.
//! - *Brief readers* look at one disk or host, and never wait for a scan.
//! - *Writers* change the state. One with much to do takes turns: with brief readers every millisecond,
//!   and with scans far less often. If it let a scan in each time, it would get next to nothing done.
//!
//! `journal/scale.md` has the measurements.

use std::ops::{Deref, DerefMut};
use std::panic::Location;
use std::time::{Duration, Instant};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::cluster::State;

/// How long a writer that takes turns keeps brief readers waiting, and how long it keeps scans waiting.
/// The second is about as long as the longest regular scan, so each side gets half of a busy lock.
const SHORT_TURN: Duration = Duration::from_millis(1);
const LONG_TURN: Duration = Duration::from_millis(40);
/// A holder that keeps the lock for longer than this is logged.
const LONG_HOLD: Duration = Duration::from_millis(5);

/// See the module's documentation.
#[derive(Debug)]
pub(crate) struct StateLock {
    /// Scans and writers wait for each other here, before they ask for `state`. So no writer ever waits
    /// for a scan at `state`, where brief readers would queue behind it.
    gate: RwLock<()>,
    state: RwLock<State>,
}

/// A scan's hold of the lock.
pub(crate) struct Scan<'a> {
    state: RwLockReadGuard<'a, State>,
    _gate: RwLockReadGuard<'a, ()>,
    _timer: Timer,
}

/// A writer's hold of the lock.
pub(crate) struct Writer<'a> {
    state: RwLockWriteGuard<'a, State>,
    gate: RwLockWriteGuard<'a, ()>,
    gate_since: Instant,
    timer: Timer,
}

/// Logs a long hold as it is dropped.
struct Timer {
    since: Instant,
    by: &'static Location<'static>,
}

impl StateLock {
    pub(crate) fn new(state: State) -> Self {
        Self {
            gate: RwLock::new(()),
            state: RwLock::new(state),
        }
    }

    #[track_caller]
    pub(crate) fn read(&self) -> Scan<'_> {
        let gate = self.gate.read();
        Scan {
            state: self.state.read(),
            _gate: gate,
            _timer: Timer::start(Location::caller()),
        }
    }

    pub(crate) fn read_briefly(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    #[track_caller]
    pub(crate) fn write(&self) -> Writer<'_> {
        let gate = self.gate.write();
        Writer {
            state: self.state.write(),
            gate,
            gate_since: Instant::now(),
            timer: Timer::start(Location::caller()),
        }
    }
}

impl Writer<'_> {
    /// Lets those in whose turn has come. Other writers may change the state meanwhile.
    pub(crate) fn take_turns(&mut self) {
        if self.timer.since.elapsed() < SHORT_TURN {
            return;
        }
        if self.gate_since.elapsed() < LONG_TURN {
            RwLockWriteGuard::bump(&mut self.state);
        } else {
            let gate = &mut self.gate;
            RwLockWriteGuard::unlocked_fair(&mut self.state, || RwLockWriteGuard::bump(gate));
            self.gate_since = Instant::now();
        }
        self.timer.since = Instant::now();
    }
}

impl Timer {
    fn start(by: &'static Location<'static>) -> Self {
        let since = Instant::now();
        Self { since, by }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        let time = self.since.elapsed();
        if time > LONG_HOLD {
            let seconds = time.as_secs_f64();
            tracing::debug!(seconds, by = %self.by, "the state was locked for long");
        }
    }
}

impl Deref for Scan<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Deref for Writer<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for Writer<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_brief_reader_passes_a_writer_that_waits_for_a_scan() {
        let lock = StateLock::new(State::new(false, None, None, Default::default()));
        thread::scope(|scope| {
            let scan = lock.read();
            scope.spawn(|| lock.write().leading = true);
            while lock.gate.try_read().is_some() {
                thread::yield_now();
            }
            assert!(!lock.read_briefly().leading);
            drop(scan);
        });
        assert!(lock.read_briefly().leading);
    }

    #[test]
    fn a_writer_that_takes_turns_lets_everybody_in() {
        let lock = StateLock::new(State::new(false, None, None, Default::default()));
        thread::scope(|scope| {
            let mut writer = lock.write();
            let others = scope.spawn(|| {
                drop(lock.read_briefly());
                drop(lock.read());
                lock.write().leading = true;
            });
            while !others.is_finished() {
                writer.take_turns();
            }
        });
    }
}
