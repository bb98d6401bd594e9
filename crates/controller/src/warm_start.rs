//! Lets the next leader of a large fleet begin its term with every host's report already applied.
//!
//! Invariant: an *early report* counts for no more than one that the network has held up until the election. It has no
//! date, so it answers no roll call and no examination, and measures no lag. No reader sees it before the election.
//!
//! Suppose that the leader of 10,000 hosts dies. Its lease runs for three more seconds, which is about as long as applying
//! their full reports takes. So each follower asks its hosts for those at once, and shares them with the other. Both apply
//! them to a fleet whose clock stands at zero, and the one that is elected starts that clock. It then needs only a pulse
//! from each host. `journal/slow-answers.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_cluster::State;
use tidewater_cluster::fleet::Fleet;
use tidewater_cluster::store::{Catalog, CatalogChange};
use tidewater_policy::monitoring::events;

use crate::live_state::Writer;

/// Early reports are given up once the first is this old, which is longer than their hosts wait for a leader.
const AGE_MAX: Duration = Duration::from_secs(6);

/// The state with which this controller would begin a term, if it has early reports. Only the live state's writer uses it.
#[derive(Debug, Default)]
pub(crate) struct WarmStart(Mutex<Option<(Instant, State)>>);

impl WarmStart {
    /// Has `apply` change that state, which is first made if there is none. Readers of the `live` one carry on meanwhile.
    pub(crate) fn change(&self, live: &mut Writer, apply: impl FnOnce(&mut State)) {
        live.leave_to_readers(|live| {
            let mut next = self.0.lock();
            next.take_if(|it| !is_usable(it, &live.catalog));
            let (_, state) = next.get_or_insert_with(|| {
                let mut state = live.clone();
                state.fleet = live.fleet.renewed(&live.catalog, &live.catalog);
                state.fleet.stop_clock_at_zero();
                state.leading = true;
                (Instant::now(), state)
            });
            apply(state);
        });
    }

    /// Follows one transaction, which has made `catalog` with these `changes`.
    pub(crate) fn follow(&self, catalog: &Catalog, changes: Vec<CatalogChange>) {
        let mut next = self.0.lock();
        let begins_generation = (changes.iter()).any(|it| matches!(it, CatalogChange::Generation));
        next.take_if(|_| begins_generation);
        if let Some((_, state)) = &mut *next {
            state.catalog = catalog.clone();
            events::apply_changes(state, changes);
        }
    }

    /// Gives the early reports up, because the catalog is being replaced.
    pub(crate) fn discard(&self) {
        self.0.lock().take();
    }

    /// Frees early reports that have become too old. Unlike the other methods, it needs no writer.
    pub(crate) fn expire(&self) {
        let next = self.0.try_lock();
        drop(next.and_then(|mut it| it.take_if(|(began, _)| began.elapsed() >= AGE_MAX)));
    }

    /// Returns the fleet for a term that begins now, in the `live` state.
    pub(crate) fn take(&self, live: &State) -> Option<Fleet> {
        let next = self.0.lock().take();
        let (_, State { mut fleet, .. }) = next.filter(|it| is_usable(it, &live.catalog))?;
        fleet.begin_term(&live.fleet, &live.catalog);
        tracing::info!(hosts = fleet.hosts.len(), "starting with early reports");
        Some(fleet)
    }
}

fn is_usable((began, state): &(Instant, State), catalog: &Catalog) -> bool {
    began.elapsed() < AGE_MAX && state.catalog.mark() == catalog.mark()
}

#[cfg(test)]
mod tests;
