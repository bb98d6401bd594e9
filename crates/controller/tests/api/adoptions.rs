//! Adoptions that end halfway. The test itself plays the part of the libvirt service on ash.

use std::collections::BTreeMap;

use tidewater_api::libvirt::{Definition, Domain, DomainState, LocalDisk, Report, Task, TaskState};
use tidewater_api::{AdoptVm, ClientError, Vm};

use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries!(
    a_disk_that_was_switched_over_is_not_overwritten_by_a_later_adoption,
    a_definition_that_may_name_an_outdated_original_is_not_used_for_a_restart,
);

/// Runs `vm adopt web`, while the domain has local disks at these `targets`.
async fn adopt(cluster: &Cluster, targets: &[&str]) -> Result<Vm, ClientError> {
    let disk = LocalDisk {
        size_bytes: 1 << 30,
        allocated_bytes: 0,
    };
    let local = BTreeMap::from_iter(targets.iter().map(|target| (target, disk)));
    let local = serde_json::to_string(&local).unwrap();
    let domain = Domain {
        state: DomainState::Running,
        memory_bytes: 1 << 30,
        autostart: false,
        is_saved: false,
        disks: Vec::new(),
        uuid: None,
        is_unread: false,
    };
    let (client, host) = (&cluster.client, name("ash"));
    let report = async || {
        let orders = client.libvirt_orders(&host, None).await.ok()?;
        let inspections =
            (orders.tasks.iter()).filter(|(_, task)| matches!(task, Task::Inspect { .. }));
        let done = inspections.map(|(id, _)| (*id, TaskState::Done(Ok(local.clone()))));
        let report = Report {
            incarnation: fastrand::u64(..),
            domains: [("web".to_owned(), domain.clone())].into(),
            tasks: done.collect(),
            ..Report::default()
        };
        client.report_domains(&host, &report).await.ok()
    };
    until(&report).await;
    let request = AdoptVm { host: host.clone() };
    tokio::select! {
        answer = client.adopt_vm("web", &request) => answer,
        never = until(async || report().await.and(None)) => never,
    }
}

/// Sends the registry a definition that has each of `disks` on its vhost-user socket.
async fn define(cluster: &Cluster, disks: &[&str]) {
    let sources = disks
        .iter()
        .map(|disk| format!("<source path='/vhost/{disk}.sock'/>"));
    let definition = Definition {
        xml: sources.collect(),
    };
    let (client, host) = (&cluster.client, name("ash"));
    until(async || (client.store_definition(&host, "web", &definition).await).ok()).await;
}

async fn a_disk_that_was_switched_over_is_not_overwritten_by_a_later_adoption(cluster: Cluster) {
    adopt(&cluster, &["vda", "vdb"]).await.unwrap();
    define(&cluster, &["web-vda"]).await;
    cluster.client.cancel_adoption("web").await.unwrap();

    // The operator has given the domain a new file as vda.
    assert_refused(adopt(&cluster, &["vda", "vdb"]).await, "web-vda");
    adopt(&cluster, &["vdb"]).await.unwrap();
}

async fn a_definition_that_may_name_an_outdated_original_is_not_used_for_a_restart(
    cluster: Cluster,
) {
    let definition = async || cluster.client.definition(&name("ash"), "web").await;
    adopt(&cluster, &["vda", "vdb"]).await.unwrap();
    define(&cluster, &["web-vda"]).await;
    assert_refused(definition().await, "web-vdb");
    define(&cluster, &["web-vda", "web-vdb"]).await;
    definition().await.unwrap();
}
