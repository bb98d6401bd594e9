//! Lets a request wait for the hosts' libvirt services, and give one of them a task.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_api::libvirt::{Task, TaskId};
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::changes::random_id;
use tidewater_policy::facts::machines;
use tokio::time::timeout;

use crate::controller::Controller;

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
                return Some(Err(ApiError::conflict(machines::libvirt_problem(
                    cluster, host,
                ))));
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

/// How long a request waits for fresh facts before it makes do with those that it has. It is a judgement.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Controller {
    /// Like [`Controller::examine_machines`], for these `hosts` and all in these `racks`.
    pub(crate) async fn examine_hosts(&self, hosts: &[HostName], racks: &[String]) {
        let sources = self.read(|cluster| {
            let members = racks
                .iter()
                .flat_map(|it| cluster.catalog.index.hosts.in_rack(it));
            BTreeSet::from_iter(members.chain(hosts).cloned())
        });
        self.examine_machines(sources).await;
    }

    /// Has the machines on `sources` examined again, and waits for the other hosts' answers. An operator may
    /// have inserted or ejected an ISO a moment ago.
    pub(crate) async fn examine_machines(&self, sources: impl IntoIterator<Item = HostName>) {
        // A service of version 9 examines nothing, and does not count its processors either.
        let can_examine = |cluster: &Cluster, host: &HostName| {
            (cluster.libvirt(host)).is_some_and(|it| it.report.processors.is_some())
        };
        let mut sources = Vec::from_iter(sources);
        self.read(|cluster| sources.retain(|it| can_examine(cluster, it) && cluster.is_up(it)));
        if sources.is_empty() {
            return;
        }
        let surveys = sources.iter().map(|it| self.ask_libvirt(it, Task::Survey));
        let _late = timeout(ANSWER_TIMEOUT, join_all(surveys)).await;
        let have_answered = |cluster: &Cluster| {
            cluster.fleet.libvirt.iter().all(|(host, status)| {
                (status.report.answers.keys()).eq(&cluster.fleet.prerequisites.asked)
                    || !can_examine(cluster, host)
            })
        };
        self.wait_at_most(ANSWER_TIMEOUT, have_answered).await;
    }
}
