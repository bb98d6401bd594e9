//! Keeps guests away from the hosts that a rollout is emptying, as their migration would.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use anyhow::{Context, Result, ensure};

/// Which hosts guests may use. Without a rollout, that is all of them.
#[derive(Default)]
pub(crate) struct Doors {
    pub(super) shut: BTreeSet<String>,
    passes: BTreeMap<String, Arc<()>>,
}

impl Doors {
    /// Returns a pass, which a guest holds while it has requests in flight to `host`.
    pub(crate) fn enter(&mut self, host: &str) -> Result<Arc<()>> {
        ensure!(!self.shut.contains(host), "guests have left {host}");
        Ok(Arc::clone(self.passes.entry(host.into()).or_default()))
    }

    pub(crate) fn open_all(&mut self) {
        self.shut.clear();
    }

    /// Like [`Doors::enter`], for a connection that was opened with the pass `first`. One that was idle throughout
    /// its host's reboot has left with the others, although the door is open again.
    pub(crate) fn reenter(&self, host: &str, first: &Weak<()>) -> Result<Arc<()>> {
        let pass = first.upgrade().filter(|_| !self.shut.contains(host));
        pass.with_context(|| format!("guests have left {host}"))
    }

    /// Makes all passes for `host` void, unless one is being held.
    pub(super) fn try_clear(&mut self, host: &str) -> bool {
        (self.passes).retain(|other, pass| other != host || Arc::strong_count(pass) > 1);
        !self.passes.contains_key(host)
    }
}
