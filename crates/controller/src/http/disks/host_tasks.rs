//! Asking a host to do something once, on behalf of a request.

use tidewater_api::agent::{HostTask, Verified};
use tidewater_ownership::HostName;

use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::fleet::PendingHostTask;

const TASKS_PER_HOST_MAX: usize = 64;

/// An errand that stays in a host's orders for as long as someone waits for it.
pub(super) struct HostTaskHandle<'a> {
    controller: &'a Controller,
    host: &'a HostName,
    id: u64,
}

pub(super) enum HostTaskState {
    Running,
    Done(Result<Verified, String>),
    /// With the rest of the soft state.
    Forgotten,
}

impl<'a> HostTaskHandle<'a> {
    pub(super) fn new(
        controller: &'a Controller,
        host: &'a HostName,
        host_task: HostTask,
    ) -> Option<Self> {
        let id = fastrand::u64(..);
        let mut cluster = controller.state.write();
        let host_tasks = cluster.fleet.host_tasks.entry(host.clone()).or_default();
        (host_tasks.len() < TASKS_PER_HOST_MAX).then(|| {
            host_tasks.insert(
                id,
                PendingHostTask {
                    host_task,
                    outcome: None,
                },
            );
            controller.notify([host]);
            Self {
                controller,
                host,
                id,
            }
        })
    }

    pub(super) fn progress(&self, cluster: &Cluster) -> HostTaskState {
        match cluster
            .fleet
            .host_tasks
            .get(self.host)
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
            .get_mut(self.host)
        {
            host_tasks.remove(&self.id);
        }
        self.controller.notify([self.host]);
    }
}
