//! Keeps a controller's [`State`], and gives each reader a view of it that never changes.
//!
//! Invariant: the state has one writer at a time, which makes one small change. A writer never waits for a reader,
//! not even for one to wake up. A reader that finds it at work leaves a request, and is given a view at the next pause.
//!
//! Suppose that a round of planning takes a view, and works on it for half a second. Thousands of reports are applied
//! meanwhile, and each copies only what it changes. A `disk show` takes a view of its own, which has those reports.
//! `journal/views.md` has the alternatives and the measurements.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard, RwLock};
use tidewater_cluster::State;
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tokio::runtime::{Handle, RuntimeFlavor};

/// How long a writer with many changes keeps readers waiting.
const READERS_WAIT: Duration = Duration::from_micros(300);
/// How long it keeps other writers waiting. Each change of turns costs two wake-ups. If it gave way after each change, a
/// busy leader would apply only as many reports as transactions of the registry.
const WRITERS_WAIT: Duration = Duration::from_millis(1);

/// See the module's documentation.
#[derive(Debug)]
pub(crate) struct LiveState {
    turn: Mutex<()>,
    shelf: RwLock<Shelf>,
}

#[derive(Clone, Debug)]
enum Shelf {
    Full(Arc<State>),
    /// A writer has the state, and will put a view here for those who have come meanwhile.
    Empty(Arc<OnceLock<Arc<State>>>),
}

/// The right to change the state. Whoever is woken meanwhile gets a view that has the change.
pub(crate) struct Writer<'a> {
    live: &'a LiveState,
    turn: MutexGuard<'a, ()>,
    /// This is `None` only during a pause.
    state: Option<Arc<State>>,
    turn_began: Instant,
    paused_at: Instant,
}

impl LiveState {
    pub(crate) fn new(state: State) -> Self {
        Self {
            turn: Mutex::default(),
            shelf: RwLock::new(Shelf::Full(Arc::new(state))),
        }
    }

    pub(crate) fn view(&self) -> Arc<State> {
        let shelf = self.shelf.read().clone();
        match shelf {
            Shelf::Full(view) => view,
            Shelf::Empty(request) => Arc::clone(request.wait()),
        }
    }

    pub(crate) fn write(&self) -> Writer<'_> {
        let (turn, now) = (self.turn.lock(), Instant::now());
        Writer {
            live: self,
            turn,
            state: self.take(),
            turn_began: now,
            paused_at: now,
        }
    }

    fn take(&self) -> Option<Arc<State>> {
        let empty = Shelf::Empty(Arc::default());
        match std::mem::replace(&mut *self.shelf.write(), empty) {
            Shelf::Full(state) => Some(state),
            Shelf::Empty(_) => None,
        }
    }
}

impl Writer<'_> {
    /// Serves whoever has waited for long enough. A writer with many changes to make calls this between them.
    pub(crate) fn take_turns(&mut self) {
        if self.paused_at.elapsed() >= READERS_WAIT {
            self.put_back();
            if self.turn_began.elapsed() >= WRITERS_WAIT {
                MutexGuard::bump(&mut self.turn);
                self.turn_began = Instant::now();
            }
            (self.state, self.paused_at) = (self.live.take(), Instant::now());
        }
    }

    fn put_back(&mut self) {
        let Some(state) = self.state.take() else {
            return;
        };
        let full = Shelf::Full(Arc::clone(&state));
        let former = std::mem::replace(&mut *self.live.shelf.write(), full);
        if let Shelf::Empty(request) = former {
            request.get_or_init(|| state);
        }
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.put_back();
    }
}

impl Deref for Writer<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.state.as_ref().expect("its turn gives it the state")
    }
}

impl DerefMut for Writer<'_> {
    fn deref_mut(&mut self) -> &mut State {
        Arc::make_mut(self.state.as_mut().expect("its turn gives it the state"))
    }
}

/// Does `work`, which may keep this thread for long. Another takes over its tasks and its sockets meanwhile.
pub(crate) fn blocking<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(work),
        _ => work(),
    }
}

/// Does `work`, which concerns this many `items`. If they are many, the runtime carries on without this thread.
pub(crate) fn lengthy<T>(items: usize, work: impl FnOnce() -> T) -> T {
    if items > ITEMS_PER_TURN {
        blocking(work)
    } else {
        work()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_registry::Revision;

    use super::*;

    #[test]
    fn a_view_delays_no_change_and_sees_none() {
        let state = LiveState::new(State::new(false, None, None, Default::default()));
        let id = format!("\"{}\"", uuid::Uuid::nil());
        let before = state.view();

        (state.write().catalog).apply("name/db", Some(id.as_bytes()), Revision(1));

        assert!(before.catalog.names.is_empty());
        assert_eq!(state.view().catalog.names.len(), 1);
    }

    #[test]
    fn a_reader_is_served_in_a_long_writers_pause_with_all_changes_so_far() {
        let state = LiveState::new(State::new(false, None, None, Default::default()));
        let mut writer = state.write();
        writer.leading = true;

        std::thread::scope(|scope| {
            let reader = scope.spawn(|| state.view().leading);
            while !reader.is_finished() {
                writer.take_turns();
            }
            assert!(reader.join().unwrap());
        });
    }
}
