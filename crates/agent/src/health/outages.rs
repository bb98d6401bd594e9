//! The hosts that this one needs for its guests, and cannot reach.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::health::Outage;
use tidewater_ownership::{DiskId, HostName};

/// A move's destination is reported once its probes have been failing for this long. One may fail by chance.
const UNREACHED_AFTER: Duration = Duration::from_secs(3);
/// It is reported until this long after the last one. The value is a judgement.
const UNREACHED_FOR: Duration = Duration::from_secs(20);

/// The failures of this host's tries to reach present and future owners.
#[derive(Debug, Default)]
pub(crate) struct Outages {
    searches: Mutex<Vec<Weak<Search>>>,
    /// For each destination of a move, the first and the last of the probes that have failed in a row.
    failed_probes: Mutex<BTreeMap<HostName, Range<Instant>>>,
}

/// One guest's search for its disk's owner. Each request that has needed it holds it until that request is
/// answered, because a path that drops only large packets lets every new route be made, and then carries nothing.
#[derive(Debug)]
pub(crate) struct Search {
    disk: DiskId,
    failing: Mutex<Option<(HostName, Instant)>>,
}

impl Search {
    /// Notes that `owner` could not be dialled, or has fallen silent.
    pub(crate) fn note_failure(&self, owner: &HostName) {
        let mut failing = self.failing.lock();
        if failing.as_ref().is_none_or(|(host, _)| host != owner) {
            *failing = Some((owner.clone(), Instant::now()));
        }
    }

    /// Notes that the owner has been reached. Whatever the requests still wait for, it is not the path.
    pub(crate) fn note_answer(&self) {
        *self.failing.lock() = None;
    }
}

impl Outages {
    /// Returns the search that `current` refers to, or else begins one.
    pub(crate) fn join(&self, current: &mut Weak<Search>, disk: DiskId) -> Arc<Search> {
        current.upgrade().unwrap_or_else(|| {
            let failing = None.into();
            let search = Arc::new(Search { disk, failing });
            *current = Arc::downgrade(&search);
            self.searches.lock().push(Weak::clone(current));
            search
        })
    }

    pub(crate) fn note_probe(&self, host: &HostName, has_succeeded: bool) {
        let (mut failed, now) = (self.failed_probes.lock(), Instant::now());
        match has_succeeded {
            true => drop(failed.remove(host)),
            false => failed.entry(host.clone()).or_insert(now..now).end = now,
        }
    }

    pub(super) fn unreached(&self, now: Instant) -> BTreeSet<HostName> {
        let mut failed = self.failed_probes.lock();
        failed.retain(|_, times| now < times.end + UNREACHED_FOR);
        let lasting = (failed.iter()).filter(|(_, it)| it.end >= it.start + UNREACHED_AFTER);
        lasting.map(|(host, _)| host.clone()).collect()
    }

    pub(super) fn report(&self, now: Instant) -> Vec<Outage> {
        let mut searches = self.searches.lock();
        searches.retain(|search| search.strong_count() > 0);
        let describe = |search: Arc<Search>| {
            let (owner, since) = search.failing.lock().clone()?;
            Some(Outage {
                disk: search.disk,
                owner,
                seconds: now.saturating_duration_since(since).as_secs(),
            })
        };
        let live = searches.iter().filter_map(Weak::upgrade);
        live.filter_map(describe).collect()
    }
}
