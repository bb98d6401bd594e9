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
use tokio::sync::Notify;

/// How long a writer with many changes keeps readers waiting.
const READERS_WAIT: Duration = Duration::from_millis(1);
/// How long it keeps other writers waiting. Each change of turns costs two wake-ups, which take about a millisecond on
/// busy cores. With turns that short, a leader with a backlog applied reports for only 40% of the time.
const WRITERS_WAIT: Duration = Duration::from_millis(12);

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
    Empty(Arc<Request>),
}

#[derive(Debug, Default)]
struct Request {
    view: OnceLock<Arc<State>>,
    /// Wakes the tasks among those who wait.
    served: Notify,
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
            Shelf::Empty(request) => Arc::clone(request.view.wait()),
        }
    }

    /// Like [`LiveState::view`], but leaves the thread to other tasks while a writer is at work. A busy leader nearly
    /// always has one, so whatever each host causes must read in this way.
    pub(crate) async fn next_view(&self) -> Arc<State> {
        let shelf = self.shelf.read().clone();
        match shelf {
            Shelf::Full(view) => view,
            Shelf::Empty(request) => {
                let served = request.served.notified();
                if request.view.get().is_none() {
                    served.await;
                }
                Arc::clone(request.view.wait())
            }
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

    /// Does `work`, which changes nothing here. Other writers wait for it, and readers do not.
    pub(crate) fn leave_to_readers(&mut self, work: impl FnOnce(&State)) {
        self.put_back();
        work(&self.live.view());
        self.state = self.live.take();
    }

    fn put_back(&mut self) {
        let Some(state) = self.state.take() else {
            return;
        };
        let full = Shelf::Full(Arc::clone(&state));
        let former = std::mem::replace(&mut *self.live.shelf.write(), full);
        if let Shelf::Empty(request) = former {
            request.view.get_or_init(|| state);
            request.served.notify_waiters();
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
    fn a_task_that_finds_a_writer_at_work_keeps_no_thread_and_gets_its_change() {
        use futures_util::FutureExt;
        let state = LiveState::new(State::new(false, None, None, Default::default()));
        let (mut writer, mut view) = (state.write(), state.next_view().boxed());

        assert!((&mut view).now_or_never().is_none());
        writer.leading = true;
        drop(writer);

        assert!(view.now_or_never().is_some_and(|it| it.leading));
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
