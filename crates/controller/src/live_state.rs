//! Keeps a controller's [`State`], and gives each reader a view of it that never changes.
//!
//! Invariant: the state has one writer at a time, which makes one small change. No reader holds anything that a writer or
//! another reader waits for.
//!
//! Suppose that a round of planning takes a view, and works on it for half a second. Thousands of reports are applied
//! meanwhile, and each copies only what it changes. A `disk show` takes a view of its own, which has those reports.
//! `journal/views.md` has the alternatives and the measurements.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{RwLock, RwLockWriteGuard};
use tidewater_cluster::State;
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tokio::runtime::{Handle, RuntimeFlavor};

/// How long a writer with many changes goes on at a time. If it gave way after each, a report would wait for a whole
/// transaction of the registry, and a busy leader would apply only as many of the one as of the other.
const TURN: Duration = Duration::from_micros(300);

/// See the module's documentation.
#[derive(Debug)]
pub(crate) struct LiveState(RwLock<Arc<State>>);

/// The right to change the state. Whoever is woken meanwhile gets a view that has the change.
pub(crate) struct Writer<'a> {
    state: RwLockWriteGuard<'a, Arc<State>>,
    since: Instant,
}

impl LiveState {
    pub(crate) fn new(state: State) -> Self {
        Self(RwLock::new(Arc::new(state)))
    }

    pub(crate) fn view(&self) -> Arc<State> {
        Arc::clone(&self.0.read())
    }

    pub(crate) fn write(&self) -> Writer<'_> {
        Writer {
            state: self.0.write(),
            since: Instant::now(),
        }
    }
}

impl Writer<'_> {
    /// Lets in whoever is waiting, once this writer has had its [`TURN`]. A writer with many changes to make calls this between them.
    pub(crate) fn take_turns(&mut self) {
        if self.since.elapsed() >= TURN {
            RwLockWriteGuard::bump(&mut self.state);
            self.since = Instant::now();
        }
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
        Arc::make_mut(&mut self.state)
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
}
