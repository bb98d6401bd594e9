//! The lock around a controller's [`State`], which shares its time among three kinds of holder.
//!
//! - *Scans* read much, for tens of milliseconds in a large fleet.
//! - *Brief readers* look at one disk or host, and never wait for a scan.
//! - *Writers* change the state. One with much to do takes turns: with brief readers every millisecond,
//!   and with scans so that it has two thirds of the time, however long those are.
//!
//! `journal/scale.md` has the measurements.

use std::ops::{Deref, DerefMut};
use std::panic::Location;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tidewater_cluster::State;
use tidewater_cluster::reading::ITEMS_PER_HOLD;
use tokio::runtime::{Handle, RuntimeFlavor};

/// How long a writer that takes turns keeps brief readers waiting, and the longest that it keeps scans waiting.
/// The second is about as long as the longest scan.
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
    /// The longest scan since a writer last began its turn.
    scan_micros: AtomicU64,
}

/// A scan's hold of the lock.
pub(crate) struct Scan<'a> {
    state: RwLockReadGuard<'a, State>,
    _gate: RwLockReadGuard<'a, ()>,
    timer: Timer,
    longest_micros: &'a AtomicU64,
}

/// A writer's hold of the lock.
pub(crate) struct Writer<'a> {
    state: RwLockWriteGuard<'a, State>,
    gate: RwLockWriteGuard<'a, ()>,
    lock: &'a StateLock,
    /// When scans get their next turn.
    turn_end: Instant,
    timer: Timer,
}

/// Logs a long hold as it is dropped.
struct Timer {
    since: Instant,
    by: &'static Location<'static>,
}

/// Does `work`, which may keep this thread for long. Another takes over its tasks and its sockets meanwhile.
pub(crate) fn blocking<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(work),
        _ => work(),
    }
}

impl StateLock {
    pub(crate) fn new(state: State) -> Self {
        Self {
            gate: RwLock::new(()),
            state: RwLock::new(state),
            scan_micros: AtomicU64::new(0),
        }
    }

    #[track_caller]
    pub(crate) fn read(&self) -> Scan<'_> {
        let gate = (self.gate.try_read_for(2 * SHORT_TURN))
            .unwrap_or_else(|| blocking(|| self.gate.read()));
        Scan {
            state: self.state.read(),
            _gate: gate,
            timer: Timer::start(Location::caller()),
            longest_micros: &self.scan_micros,
        }
    }

    pub(crate) fn read_briefly(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    #[track_caller]
    pub(crate) fn write(&self) -> Writer<'_> {
        let gate = (self.gate.try_write_for(2 * SHORT_TURN))
            .unwrap_or_else(|| blocking(|| self.gate.write()));
        Writer {
            state: self.state.write(),
            gate,
            lock: self,
            turn_end: self.begin_turn(),
            timer: Timer::start(Location::caller()),
        }
    }

    /// Returns the end of a writer's turn that begins now.
    fn begin_turn(&self) -> Instant {
        let scan = Duration::from_micros(self.scan_micros.swap(0, Relaxed));
        Instant::now() + (2 * scan).clamp(SHORT_TURN, LONG_TURN)
    }
}

impl Drop for Scan<'_> {
    fn drop(&mut self) {
        let micros = self.timer.since.elapsed().as_micros();
        (self.longest_micros).fetch_max(micros.try_into().unwrap_or(0), Relaxed);
    }
}

impl Writer<'_> {
    /// Lets those in whose turn has come. Other writers may change the state meanwhile.
    pub(crate) fn take_turns(&mut self) {
        if self.timer.since.elapsed() < SHORT_TURN {
            return;
        }
        if Instant::now() < self.turn_end {
            RwLockWriteGuard::bump(&mut self.state);
        } else {
            let gate = &mut self.gate;
            RwLockWriteGuard::unlocked_fair(&mut self.state, || RwLockWriteGuard::bump(gate));
            self.turn_end = self.lock.begin_turn();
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

/// Does `work`, which concerns this many `items`. If they are many, the runtime carries on without this thread.
pub(crate) fn lengthy<T>(items: usize, work: impl FnOnce() -> T) -> T {
    if items > ITEMS_PER_HOLD {
        blocking(work)
    } else {
        work()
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
