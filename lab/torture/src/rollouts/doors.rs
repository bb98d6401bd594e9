//! Keeps guests away from the hosts that a rollout is emptying, as their migration would.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, ensure};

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

    pub(super) fn is_in_use(&self, host: &str) -> bool {
        (self.passes.get(host)).is_some_and(|pass| Arc::strong_count(pass) > 1)
    }
}
