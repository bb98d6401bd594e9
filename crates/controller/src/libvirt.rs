//! Lets a request wait for the hosts' libvirt services, and give one of them a task.

use tidewater_api::libvirt::{Task, TaskId};
use tidewater_ownership::HostName;

use crate::changes::random_id;
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::failure::{ApiError, ApiResult};
use crate::fleet::UP_SECONDS;
use crate::vms;

/// A task in a host's orders. Dropping this takes it out of them, which cancels it.
struct Listed<'a> {
    controller: &'a Controller,
    host: &'a HostName,
    id: TaskId,
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        if let Some(tasks) = self
            .controller
            .state
            .write()
            .fleet
            .libvirt_tasks
            .get_mut(self.host)
        {
            tasks.remove(&self.id);
        }
        self.controller.notify([self.host]);
    }
}

impl Controller {
    /// Has the libvirt service on `host` carry out `task`, and returns its output. The task is not stored, so
    /// it lasts only as long as this future. The wait ends if the service falls silent, but has no other bound.
    pub(crate) async fn ask_libvirt(&self, host: &HostName, task: Task) -> ApiResult<String> {
        let (controller, id) = (self, random_id());
        let _listed = Listed {
            controller,
            host,
            id,
        };
        (self
            .state
            .write()
            .fleet
            .libvirt_tasks
            .entry(host.clone())
            .or_default())
        .insert(id, task);
        self.notify([host]);
        let outcome = self.until(|cluster| {
            let tasks = cluster.fleet.libvirt_tasks.get(host);
            if tasks.is_none_or(|tasks| !tasks.contains_key(&id)) {
                return Some(Err(ApiError::unavailable(
                    "the registry is being read again",
                )));
            } else if cluster.is_libvirt_down(host) {
                return Some(Err(ApiError::conflict(vms::libvirt_problem(cluster, host))));
            }
            let outcome = cluster.libvirt(host)?.outcome(id)?;
            Some(outcome.clone().map_err(ApiError::conflict))
        });
        outcome.await
    }

    /// Gives the libvirt services time to report to a new leader, if the cluster has any machine.
    pub(crate) async fn await_libvirt(&self) {
        let is_over = |cluster: &Cluster| {
            let catalog = cluster.catalog;
            cluster.seconds_listening() >= UP_SECONDS
                || catalog.machines.all().next().is_none()
                || catalog
                    .hosts
                    .keys()
                    .all(|host| cluster.libvirt(host).is_some())
        };
        self.until(|cluster| is_over(cluster).then_some(())).await;
    }
}
