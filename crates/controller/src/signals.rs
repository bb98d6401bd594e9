//! How handlers and tasks wake the leader's loops.

use std::collections::BTreeSet;

use tidewater_api::Rollout;
use tidewater_cluster::ApiResult;
use tidewater_ownership::HostName;
use tokio::sync::{Mutex, Notify};

use crate::shared_check::SharedCheck;

/// The hosts that may have come to lack space.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    pub(crate) hosts: parking_lot::Mutex<BTreeSet<HostName>>,
    pub(crate) added: Notify,
}

impl Suspects {
    pub(crate) fn add(&self, host: &HostName) {
        self.hosts.lock().insert(host.clone());
        self.added.notify_one();
    }
}

/// What the handlers and the other tasks share with these loops.
#[derive(Debug, Default)]
pub(crate) struct Signals {
    /// Notified when reports have arrived, or a rollout has changed.
    pub news: Notify,
    /// Notified when the scheduler has something new to decide.
    pub replan: Notify,
    /// Held while a change of a rollout is decided and stored. Any two such changes would conflict.
    pub(crate) changing: Mutex<()>,
    /// The workers' requests that wait for that.
    pub(crate) requests: parking_lot::Mutex<Vec<crate::rollout::Request>>,
    /// The answers to those requests, each with the id of its rollout.
    pub(crate) answers: SharedCheck<(String, ApiResult<Rollout>)>,
}
