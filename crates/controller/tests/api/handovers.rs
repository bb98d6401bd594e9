//! Runs, successors and handovers, as scripts and agents ask for them.

use reqwest::{Method, StatusCode};
use tidewater_api::{AlertKind, AttachOptions, DiskHandover, Handover};
use tidewater_ownership::{AttachMode, AttachmentNumber, Change, Process, RunId};

use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_vms_disks_are_handed_over_together_or_not_at_all,
    a_handover_is_not_confirmed_before_the_owner_enforces_it,
    a_detach_neither_hands_over_nor_fences_a_process_without_force,
    a_successor_needs_a_source_that_holds_the_disk_and_runs,
    a_new_leader_suspects_a_silent_host_only_if_it_was_detached_with_a_guest,
    only_an_attachments_host_begins_its_runs,
    a_host_with_an_idle_process_is_not_safe_to_power_off,
    a_handover_that_does_not_come_raises_an_alert,
    a_restored_registry_learns_of_a_run_that_the_owner_is_still_storing,
}

const PROCESS: Process = Process::Local {
    boot: 1,
    pid: 42,
    started: 7,
};

fn first_run(attachment: u32) -> RunId {
    let attachment = AttachmentNumber(attachment);
    RunId {
        attachment,
        count: 1,
    }
}

/// Sends a request as the agent on `host`, and returns whether it was granted.
async fn swap(cluster: &Cluster, host: &str, disk: &str, change: Change) -> bool {
    let record = cluster.record(disk).await;
    let answer = cluster.agents[host].compare_and_swap(&record, change).await;
    answer.is_ok_and(|answer| answer.won)
}

/// Attaches `disk` to `host`, where a process then connects. Nothing confirms the attachment.
async fn start_guest(cluster: &Cluster, disk: &str, host: &str, mode: AttachMode) {
    let number = cluster.record(disk).await.attachments.next_number();
    let is_made =
        async || (cluster.record(disk).await.attachments.has_issued(number)).then_some(());
    let (disk_name, host_name) = (name(disk), name(host));
    tokio::select! {
        answer = cluster.client.attach_disk(&disk_name, &host_name, mode) => panic!("{answer:?}"),
        () = until(is_made) => {}
    }
    let bind = Change::Bind {
        host: name(host),
        run: first_run(number.0),
        process: PROCESS,
    };
    assert!(swap(cluster, host, disk, bind).await);
}

/// Makes a disk on ash, whose guest is migrating from birch to beech. Returns the handover that would end that.
pub(crate) async fn migrating(cluster: &Cluster, disk: &str) -> DiskHandover {
    cluster.create(disk, "ash").await;
    start_guest(cluster, disk, "birch", AttachMode::Exclusive).await;
    start_guest(cluster, disk, "beech", AttachMode::Successor).await;
    let shown = cluster.client.disk(&name(disk)).await.unwrap();
    DiskHandover::to(&shown, &name("beech")).unwrap()
}

async fn holder(cluster: &Cluster, disk: &str) -> Option<String> {
    let attachments = cluster.record(disk).await.attachments;
    attachments.holder().map(|holder| holder.host.to_string())
}

/// Has the owner report that it enforces the record's attachments.
async fn enforce(cluster: &Cluster, disk: &str) {
    let record = cluster.record(disk).await;
    let edit = cluster.agents["ash"].edit(record.owner.copy, |copy| {
        copy.attachments = record.attachments.clone();
    });
    edit.await;
}

async fn post(cluster: &Cluster, disks: &[DiskHandover]) -> StatusCode {
    let disks = disks.to_vec();
    let request = cluster.request(Method::POST, "/v1/handovers");
    request
        .json(&Handover { disks })
        .send()
        .await
        .unwrap()
        .status()
}

async fn a_vms_disks_are_handed_over_together_or_not_at_all(cluster: Cluster) {
    let parts = [
        migrating(&cluster, "root").await,
        migrating(&cluster, "data").await,
    ];
    let [mut other_run, mut other_disk, mut other_successor] = [(); 3].map(|()| parts.clone());
    other_run[1].from.as_mut().unwrap().run.count = 2;
    other_disk[1].from = parts[0].from;
    other_successor[1].to = AttachmentNumber(3);
    for wrong in [other_run, other_disk, other_successor] {
        assert_eq!(post(&cluster, &wrong).await, StatusCode::CONFLICT);
        assert_eq!(holder(&cluster, "root").await.unwrap(), "birch");
    }
    let twice = [parts[0].clone(), parts[0].clone()];
    assert_eq!(post(&cluster, &twice).await, StatusCode::BAD_REQUEST);
    let confirm = async {
        until(async || holder(&cluster, "root").await.filter(|it| it == "beech")).await;
        assert_eq!(holder(&cluster, "data").await.unwrap(), "beech");
        enforce(&cluster, "root").await;
        enforce(&cluster, "data").await;
    };
    assert_eq!(
        tokio::join!(post(&cluster, &parts), confirm).0,
        StatusCode::OK
    );
}

async fn a_handover_is_not_confirmed_before_the_owner_enforces_it(cluster: Cluster) {
    let part = [migrating(&cluster, "db").await];
    enforce(&cluster, "db").await;
    for _ in 0..2 {
        assert_eq!(post(&cluster, &part).await, StatusCode::SERVICE_UNAVAILABLE);
    }
    enforce(&cluster, "db").await;
    assert_eq!(post(&cluster, &part).await, StatusCode::OK);
}

async fn end_run(cluster: &Cluster, host: &str, attachment: u32) {
    let (run, named) = (first_run(attachment), name(host));
    assert!(
        swap(
            cluster,
            host,
            "db",
            Change::EndRunAfterStops {
                host: named,
                run,
                outdated_stops: Vec::new()
            }
        )
        .await
    );
}

async fn a_detach_neither_hands_over_nor_fences_a_process_without_force(cluster: Cluster) {
    migrating(&cluster, "db").await;
    end_run(&cluster, "birch", 1).await;
    let (db, birch, beech) = (name("db"), name("birch"), name("beech"));
    let (source, destination) = tokio::join!(
        cluster.client.detach_disk(&db, &birch),
        cluster.client.detach_disk(&db, &beech)
    );
    assert_refused(source, "tidewater disk handover db --to beech");
    assert_refused(destination, "process 42 on beech is using db");

    let confirm = async {
        until(async || holder(&cluster, "db").await.is_none().then_some(())).await;
        enforce(&cluster, "db").await;
    };
    let (detached, ()) = tokio::join!(cluster.client.force_detach_disk(&db, &birch), confirm);
    let disk = detached.unwrap();
    assert_eq!((disk.attached, disk.fenced), (vec![], vec![beech]));
}

async fn a_successor_needs_a_source_that_holds_the_disk_and_runs(cluster: Cluster) {
    cluster.create("db", "ash").await;
    start_guest(&cluster, "db", "birch", AttachMode::Exclusive).await;
    let (db, beech) = (name("db"), name("beech"));
    let attach = async |mode, from: Option<&str>| {
        let from = from.map(str::to_owned);
        let options = AttachOptions {
            mode,
            resume: None,
            ended_run: None,
            from,
        };
        cluster.client.attach_with(&db, &beech, options).await
    };
    assert_refused(
        attach(AttachMode::Migrating, None).await,
        "tidewater disk handover",
    );
    assert_refused(
        attach(AttachMode::Successor, Some("ash")).await,
        "and not by ash",
    );
    end_run(&cluster, "birch", 1).await;
    assert_refused(
        attach(AttachMode::Successor, Some("birch")).await,
        "has stopped",
    );
    assert_eq!(cluster.record("db").await.attachments.live().len(), 1);
}

async fn a_new_leader_suspects_a_silent_host_only_if_it_was_detached_with_a_guest(
    mut cluster: Cluster,
) {
    cluster.agents["birch"].script(|report| report.fenced_guests = Some([name("db")].into()));
    for (disk, host) in [("db", "birch"), ("other", "ash")] {
        cluster.create(disk, "ash").await;
        start_guest(&cluster, disk, host, AttachMode::Exclusive).await;
        // This waits for a new report.
        cluster.client.host(&name(host)).await.unwrap();
        let confirm = async {
            until(async || holder(&cluster, disk).await.is_none().then_some(())).await;
            enforce(&cluster, disk).await;
        };
        let (disk_name, host) = (name(disk), name(host));
        (tokio::join!(cluster.client.force_detach_disk(&disk_name, &host), confirm).0).unwrap();
        start_guest(&cluster, disk, "ash", AttachMode::Exclusive).await;
    }
    cluster.agent("birch").stop().await;
    cluster.replace_leader().await;

    let (db, beech) = (name("db"), name("beech"));
    let successor = cluster
        .client
        .attach_disk(&db, &beech, AttachMode::Successor);
    assert_refused(successor.await, "may still run on birch");
    start_guest(&cluster, "other", "beech", AttachMode::Successor).await;
}

async fn only_an_attachments_host_begins_its_runs(cluster: Cluster) {
    cluster.create("db", "ash").await;
    start_guest(&cluster, "db", "birch", AttachMode::Exclusive).await;
    let before = cluster.record("db").await.attachments;
    for host in ["birch", "ash"] {
        let bind = Change::Bind {
            host: name(host),
            run: RunId {
                count: 2,
                ..first_run(1)
            },
            process: Process::Remote,
        };
        assert!(!swap(&cluster, "ash", "db", bind).await);
    }
    assert_eq!(cluster.record("db").await.attachments, before);
}

async fn a_host_with_an_idle_process_is_not_safe_to_power_off(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agents["birch"].script(|report| {
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
    });
    start_guest(&cluster, "db", "birch", AttachMode::Exclusive).await;
    enforce(&cluster, "db").await;
    let birch = cluster.client.host(&name("birch")).await.unwrap();
    let is_named = |reason: &String| reason.contains("have used db, and may be idle");
    assert!(birch.unsafe_reasons.iter().any(is_named), "{birch:?}");
    assert!(!birch.safe_to_power_off);
    end_run(&cluster, "birch", 1).await;
    until(async || cluster.host("birch").await.safe_to_power_off.then_some(())).await;
}

async fn a_handover_that_does_not_come_raises_an_alert(cluster: Cluster) {
    migrating(&cluster, "db").await;
    cluster.agents["ash"].script(|report| {
        (report.copies.iter_mut()).for_each(|copy| copy.awaits_handover = true);
    });
    let alert = until(async || cluster.alert(AlertKind::HandoverPending).await).await;
    assert!(
        alert.message.contains("disk handover db --to beech"),
        "{alert:?}"
    );
}

async fn a_restored_registry_learns_of_a_run_that_the_owner_is_still_storing(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    start_guest(&cluster, "db", "birch", AttachMode::Exclusive).await;
    let record = cluster.record("db").await;
    let edit = cluster.agents["ash"].edit(record.owner.copy, |copy| {
        copy.unenforced_attachments = Some(record.attachments.clone());
    });
    edit.await;
    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    assert_eq!(cluster.record("db").await.attachments, record.attachments);
}
