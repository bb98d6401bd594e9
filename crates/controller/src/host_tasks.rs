//! Asks a host to do something once, for a request or a scrub. The task travels in the host's orders,
//! and its result in a report. Tasks are soft state, so a new leader knows none.

use tidewater_api::agent::{HostTask, Verified};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::PendingHostTask;
use tidewater_ownership::HostName;
use tidewater_version::{Addition, Version};

use crate::controller::Controller;

/// Bounds the size of a host's orders. The number is a judgement.
pub(crate) const TASKS_PER_HOST_MAX: usize = 64;

/// Keeps a task in a host's orders. Dropping the handle withdraws the task.
pub(crate) struct HostTaskHandle<'a> {
    controller: &'a Controller,
    host: HostName,
    id: u64,
    /// Why the task was left out of those orders.
    addition: Option<Addition>,
}

/// How far a host task has got.
pub(crate) enum HostTaskState {
    /// The host has not reported a result yet.
    Running,
    /// The host has reported this result, or this error message.
    Done(Result<Verified, String>),
    /// The task was dropped with the rest of the leader's soft state.
    Forgotten,
}

impl<'a> HostTaskHandle<'a> {
    /// Adds a task to the host's orders. Returns `None` if the host already has too many. A task that the previous
    /// release cannot read fails at once until the upgrade is finished, because an agent would reject all of its orders.
    pub(crate) fn new(
        controller: &'a Controller,
        host: &HostName,
        host_task: HostTask,
    ) -> Option<Self> {
        let id = fastrand::u64(..);
        let mut cluster = controller.state.write();
        let is_upgrading = cluster.catalog.cluster_version() < Version::ADDITIONS;
        let addition = Addition::find(&host_task).filter(|_| is_upgrading);
        let host_tasks = cluster.fleet.host_tasks.entry(host.clone()).or_default();
        (host_tasks.len() < TASKS_PER_HOST_MAX).then(|| {
            if addition.is_none() {
                let outcome = None;
                host_tasks.insert(id, PendingHostTask { host_task, outcome });
            }
            controller.notify([host]);
            Self {
                controller,
                host: host.clone(),
                id,
                addition,
            }
        })
    }

    pub(crate) fn state(&self, cluster: &Cluster) -> HostTaskState {
        if let Some(addition) = &self.addition {
            return HostTaskState::Done(Err(addition.to_string()));
        }
        match cluster
            .fleet
            .host_tasks
            .get(&self.host)
            .and_then(|all| all.get(&self.id))
        {
            Some(pending) => pending
                .outcome
                .clone()
                .map_or(HostTaskState::Running, HostTaskState::Done),
            None => HostTaskState::Forgotten,
        }
    }
}

impl Drop for HostTaskHandle<'_> {
    fn drop(&mut self) {
        if let Some(host_tasks) = self
            .controller
            .state
            .write()
            .fleet
            .host_tasks
            .get_mut(&self.host)
        {
            host_tasks.remove(&self.id);
        }
        self.controller.notify([&self.host]);
    }
}
