//! Adoptions that end halfway. The test itself plays the part of the libvirt service on ash.

use std::collections::BTreeMap;

use tidewater_api::libvirt::{
    Admission, Definition, Domain, DomainState, LocalDisk, NOT_CATCHING_UP, Report, Task, TaskState,
};
use tidewater_api::{AdoptVm, AdoptionState, AlertKind, ClientError, Vm};

use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries!(
    an_adoption_whose_disk_a_cold_start_has_given_up_gets_another,
    a_lost_disk_to_which_the_guest_was_switched_is_not_made_again,
    a_disk_that_was_switched_over_is_not_overwritten_by_a_later_adoption,
    a_definition_that_may_name_an_outdated_original_is_not_used_for_a_restart,
    a_cancelled_adoption_goes_on_and_keeps_its_disks_until_its_host_has_confirmed_that,
    a_vm_that_is_being_adopted_is_not_let_into_another_host,
    a_definition_whose_disk_is_bypassed_is_not_used_for_a_restart_or_a_backup,
    an_adoption_that_does_not_catch_up_raises_an_alert,
    an_adopted_vm_that_still_runs_on_nbd_is_not_started_by_a_failover,
);

/// Reports once that web is running with these `bypassed` disks, and that each task for which there is an
/// `answer` is done.
async fn report(
    cluster: &Cluster,
    bypassed: &[&str],
    answer: impl Fn(&Task) -> Option<Result<String, String>>,
) -> Option<()> {
    report_edited(cluster, bypassed, answer, |_| {}).await
}

/// Like [`report`], but lets `edit` change the report first.
async fn report_edited(
    cluster: &Cluster,
    bypassed: &[&str],
    answer: impl Fn(&Task) -> Option<Result<String, String>>,
    edit: impl FnOnce(&mut Report),
) -> Option<()> {
    let (client, host) = (&cluster.client, name("ash"));
    let domain = Domain {
        state: DomainState::Running,
        memory_bytes: 1 << 30,
        autostart: false,
        is_saved: false,
        uuid: None,
        is_unread: false,
        vcpus: None,
        tie: None,
        prerequisites: Vec::new(),
        disks: bypassed.iter().map(|disk| name(disk)).collect(),
    };
    let orders = client.libvirt_orders(&host, None).await.ok()?;
    let tasks = orders.tasks.iter();
    let done = tasks.filter_map(|(id, task)| Some((*id, TaskState::Done(answer(task)?))));
    let mut report = Report {
        incarnation: fastrand::u64(..),
        // A fresh survey of a domain without disks would have its machine forgotten.
        surveyed_after: match bypassed {
            [] => Default::default(),
            _ => orders.mark,
        },
        bypassed: domain.disks.iter().cloned().collect(),
        domains: [("web".to_owned(), domain)].into(),
        tasks: done.collect(),
        ..Report::default()
    };
    edit(&mut report);
    client.report_domains(&host, &report).await.ok()
}

async fn adoption_state(cluster: &Cluster) -> AdoptionState {
    let vm = cluster.client.vm("web").await.unwrap();
    vm.adoption.unwrap().state
}

/// Confirms the cancellation of the adoption, and waits for that adoption to end.
async fn confirm_cancellation(cluster: &Cluster) {
    let answer = |task: &Task| match task {
        Task::StopAdoption { .. } => Some(Err("it was cancelled".into())),
        _ => None,
    };
    until(async || {
        report(cluster, &[], answer).await?;
        (adoption_state(cluster).await == AdoptionState::Failed).then_some(())
    })
    .await;
}

/// Runs `vm adopt web`, while the domain has local disks at these `targets`.
async fn adopt(cluster: &Cluster, targets: &[&str]) -> Result<Vm, ClientError> {
    let disk = LocalDisk {
        size_bytes: 1 << 30,
        allocated_bytes: 0,
    };
    let local = BTreeMap::from_iter(targets.iter().map(|target| (target, disk)));
    let local = serde_json::to_string(&local).unwrap();
    let answer = |task: &Task| matches!(task, Task::Inspect { .. }).then(|| Ok(local.clone()));
    let report = async || report(cluster, &[], answer).await;
    until(&report).await;
    let request = AdoptVm { host: name("ash") };
    tokio::select! {
        answer = cluster.client.adopt_vm("web", &request) => answer,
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
        variables: None,
    };
    let (client, host) = (&cluster.client, name("ash"));
    until(async || (client.store_definition(&host, "web", &definition).await).ok()).await;
}

async fn a_disk_that_was_switched_over_is_not_overwritten_by_a_later_adoption(cluster: Cluster) {
    adopt(&cluster, &["vda", "vdb"]).await.unwrap();
    define(&cluster, &["web-vda"]).await;
    cluster.client.cancel_adoption("web").await.unwrap();
    confirm_cancellation(&cluster).await;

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

async fn a_cancelled_adoption_goes_on_and_keeps_its_disks_until_its_host_has_confirmed_that(
    cluster: Cluster,
) {
    adopt(&cluster, &["vda"]).await.unwrap();
    cluster.client.cancel_adoption("web").await.unwrap();
    assert_eq!(adoption_state(&cluster).await, AdoptionState::Running);
    let delete = async || cluster.client.force_delete_disk(&name("web-vda")).await;
    assert_refused(delete().await, "is being adopted");
    assert_refused(adopt(&cluster, &["vda"]).await, "being cancelled");

    confirm_cancellation(&cluster).await;
    delete().await.unwrap();
}

async fn a_vm_that_is_being_adopted_is_not_let_into_another_host(cluster: Cluster) {
    adopt(&cluster, &["vda"]).await.unwrap();
    let request = Admission {
        vm: "web".to_owned(),
        disks: vec![name("web-vda")],
        memory_bytes: 1 << 30,
        is_migration: true,
        ..Admission::default()
    };
    let admitted = cluster.client.admit_domain(&name("birch"), &request).await;
    assert_refused(admitted, "is being adopted");
}

async fn a_definition_whose_disk_is_bypassed_is_not_used_for_a_restart_or_a_backup(
    cluster: Cluster,
) {
    adopt(&cluster, &["vda"]).await.unwrap();
    define(&cluster, &["web-vda"]).await;
    let error = until(async || {
        report(&cluster, &["web-vda"], |_| None).await?;
        cluster.client.vm("web").await.ok()?.machine?.error
    });
    assert!(error.await.contains("other storage than web-vda"));
    let definition = cluster.client.definition(&name("ash"), "web").await;
    assert_refused(definition, "out of date");
    let backup = tidewater_api::BeginBackup {
        of: tidewater_api::BackupSubject::Vm("web".to_owned()),
        name: "one".parse().unwrap(),
        since: None,
        pinned_bytes_max: None,
    };
    assert_refused(cluster.client.begin_backup(&backup).await, "other storage");
}

async fn an_adoption_that_does_not_catch_up_raises_an_alert(cluster: Cluster) {
    adopt(&cluster, &["vda"]).await.unwrap();
    let stall = |report: &mut Report| {
        let stalled = TaskState::Running(NOT_CATCHING_UP.to_owned());
        report
            .tasks
            .values_mut()
            .for_each(|it| *it = stalled.clone());
    };
    let alert = until(async || {
        report_edited(&cluster, &[], |_| Some(Ok(String::new())), stall).await?;
        cluster.alert(AlertKind::VmStuck).await
    });
    assert!(alert.await.message.contains("the adoption of web"));
}

async fn an_adopted_vm_that_still_runs_on_nbd_is_not_started_by_a_failover(mut cluster: Cluster) {
    adopt(&cluster, &["vda"]).await.unwrap();
    define(&cluster, &["web-vda"]).await;
    let report = async || {
        let edit = |report: &mut Report| report.bypassed.clear();
        report_edited(&cluster, &["web-vda"], |_| Some(Ok(String::new())), edit).await
    };
    until(async || {
        report().await?;
        (adoption_state(&cluster).await == AdoptionState::Completed).then_some(())
    })
    .await;
    cluster.hand_over("web-vda", "birch").await;
    until(async || report().await).await;
    cluster.stop_until_down("ash").await;

    let (client, ash) = (&cluster.client, name("ash"));
    client.start_failover(&ash).await.unwrap();
    let vm = until(async || {
        let idle = Report {
            incarnation: fastrand::u64(..),
            memory_bytes: 1 << 40,
            ..Report::default()
        };
        client.report_domains(&name("birch"), &idle).await.ok()?;
        let record = cluster.record("web-vda").await;
        let enforce = cluster.agents["birch"].edit(record.owner.copy, |copy| {
            copy.attachments = record.attachments.clone();
        });
        enforce.await;
        let vm = client.failover(&ash).await.ok()?.vms.pop()?;
        let has_left = client.vm("web").await.ok()?.host != Some(ash.clone());
        (vm.error.is_some() || has_left).then_some(vm)
    });
    let error = vm.await.error.unwrap_or_default();
    assert!(error.contains("it was running on NBD"), "{error}");
}

/// Restores the registry to when web-vda had no copy yet, while ash has no trace of that disk.
async fn lose_creation(cluster: &mut Cluster) {
    cluster.decline_handoffs(true);
    adopt(cluster, &["vda"]).await.unwrap();
    let backup = cluster.backup().await;
    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.decline_handoffs(false);
    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    assert!(cluster.record("web-vda").await.is_written_off());
}

/// Reports a fresh survey in which web has these `disks`, until its adoption has ended.
async fn finish_adoption(cluster: &Cluster, disks: &[&str]) -> AdoptionState {
    until(async || {
        let orders = cluster
            .client
            .libvirt_orders(&name("ash"), None)
            .await
            .ok()?;
        let edit = |it: &mut Report| (it.surveyed_after, it.bypassed) = (orders.mark, [].into());
        let answer = |task: &Task| matches!(task, Task::Adopt { .. }).then(|| Ok(String::new()));
        report_edited(cluster, disks, answer, edit).await?;
        let adoption = cluster.client.vm("web").await.ok()?.adoption?;
        Some(adoption.state).filter(|state| *state != AdoptionState::Running)
    })
    .await
}

async fn an_adoption_whose_disk_a_cold_start_has_given_up_gets_another(mut cluster: Cluster) {
    lose_creation(&mut cluster).await;
    until(async || {
        let orders = cluster
            .client
            .libvirt_orders(&name("ash"), None)
            .await
            .ok()?;
        report_edited(
            &cluster,
            &[],
            |_| None,
            |it| it.surveyed_after = orders.mark,
        )
        .await?;
        assert_eq!(adoption_state(&cluster).await, AdoptionState::Running);
        (orders
            .tasks
            .values()
            .any(|task| matches!(task, Task::Adopt { .. })))
        .then_some(())
    })
    .await;
    cluster.until_served_by("web-vda", "ash").await;
}

async fn a_lost_disk_to_which_the_guest_was_switched_is_not_made_again(mut cluster: Cluster) {
    lose_creation(&mut cluster).await;
    assert_eq!(
        finish_adoption(&cluster, &["web-vda"]).await,
        AdoptionState::Failed
    );
    assert!(cluster.record("web-vda").await.is_written_off());
}
