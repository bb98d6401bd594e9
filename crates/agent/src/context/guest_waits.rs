//! The counters of the requests that guests on this host make, wherever their disks' owners are.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::{DiskId, DiskName};
use tidewater_waits::{Requests, Waits};

/// A disk's counters outlast its last connection by this long, so that a scrape still finds them, and a guest that
/// reconnects keeps them. It is a judgement.
const RETENTION: Duration = Duration::from_secs(120);

/// One [`Waits`] for each disk that is in use here.
#[derive(Debug, Default)]
pub(crate) struct GuestWaits(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    disks: HashMap<DiskId, Entry>,
    /// The end of one of the leader's periods, once that is known.
    period_end: Option<Instant>,
    /// The requests of the disks that have been forgotten, without which the host's sums would fall.
    forgotten: [Requests; 3],
}

/// The counters of one disk.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub name: DiskName,
    pub waits: Arc<Waits>,
    used_at: Instant,
}

fn add(sums: &mut [Requests; 3], waits: &Waits) {
    let requests = waits.totals().requests;
    (sums.iter_mut().zip(&requests)).for_each(|(sum, more)| sum.add(more));
}

impl GuestWaits {
    /// Returns a disk's counters, for a connection to keep.
    pub(crate) fn of(&self, disk: DiskId, name: &DiskName) -> Arc<Waits> {
        let new = || Entry {
            name: name.clone(),
            waits: Arc::new(Waits::new(None)),
            used_at: Instant::now(),
        };
        let waits = Arc::clone(&self.0.lock().disks.entry(disk).or_insert_with(new).waits);
        self.align(&waits);
        waits
    }

    /// Makes the periods of `waits` end when the leader's do.
    pub(crate) fn align(&self, waits: &Waits) {
        if let Some(end) = self.0.lock().period_end {
            waits.align(end);
        }
    }

    /// Notes that one of the leader's periods has ended at `end`, and forgets the disks that are no longer used.
    pub(crate) fn end_period(&self, end: Instant) {
        let state = &mut *self.0.lock();
        state.period_end = Some(end);
        state.disks.retain(|_, entry| {
            if Arc::strong_count(&entry.waits) > 1 || entry.waits.last_period().waited.nanos > 0 {
                entry.used_at = end;
            }
            let is_kept = end < entry.used_at + RETENTION;
            if !is_kept {
                add(&mut state.forgotten, &entry.waits);
            }
            is_kept
        });
    }

    pub(crate) fn all(&self) -> HashMap<DiskId, Entry> {
        self.0.lock().disks.clone()
    }

    /// Returns the reads, the writes and the flushes of all guests since the agent started.
    pub(crate) fn sums(&self) -> [Requests; 3] {
        let state = self.0.lock();
        let mut sums = state.forgotten;
        (state.disks.values()).for_each(|entry| add(&mut sums, &entry.waits));
        sums
    }
}
