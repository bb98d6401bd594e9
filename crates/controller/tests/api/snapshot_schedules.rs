//! Tests of what the controller decides about schedules of snapshots.
//!
//! Each schedule has a period of a year, so that nothing is taken until the test lets one pass.

use tidewater_api::*;
use tidewater_ownership::{Origin, Role};

use crate::cluster::{Cluster, assert_refused, name, until};
use crate::upgrades::edit_entry;

on_both_registries! {
    a_schedule_outlasts_its_leader_and_deletes_only_its_own,
    a_schedule_that_cannot_work_is_refused,
    disks_join_and_leave_the_schedule_of_their_vm,
    a_standby_that_lags_takes_none_and_loses_none,
    a_removed_standby_keeps_its_snapshots_and_their_loss_is_reported,
    a_snapshot_that_may_have_lost_a_block_is_reported,
    a_lost_registry_knows_the_standbys_snapshots_again,
}

const YEAR: u64 = 365 * 24 * 3600;

fn disk(disk: &str) -> BackupSubject {
    BackupSubject::Disk(name(disk))
}

fn web() -> BackupSubject {
    BackupSubject::Vm("web".to_owned())
}

async fn schedule(
    cluster: &Cluster,
    of: BackupSubject,
    count: u64,
    on_standby: bool,
) -> Result<(), ClientError> {
    let times = Some(SnapshotTimes {
        every_seconds: YEAR,
        keep_seconds: count * YEAR,
        on_standby,
    });
    (cluster
        .client
        .schedule_snapshots(&ScheduleSnapshots { of, times }))
    .await
}

async fn take(cluster: &Cluster, snapshot: &str) {
    let request = NamedSnapshot {
        of: disk("db"),
        name: name(snapshot),
    };
    cluster.client.create_snapshot(&request).await.unwrap();
}

/// Waits for a scheduled snapshot that is not among those `before`, and returns the whole list.
async fn next(cluster: &Cluster, of: &BackupSubject, before: &[Snapshot]) -> Vec<Snapshot> {
    let has_new = |all: &Vec<Snapshot>| {
        (all.iter()).any(|it| {
            it.name.as_str().contains('-') && before.iter().all(|old| old.name != it.name)
        })
    };
    until(async || cluster.client.snapshots(of).await.ok().filter(has_new)).await
}

/// Makes the disk's schedule and its snapshots older by this many `years`.
async fn age(cluster: &Cluster, disk: &str, years: u64) {
    let key = format!("disk/{}", cluster.record(disk).await.id);
    edit_entry(cluster, &key, |record| {
        let age =
            |time: &mut serde_json::Value| *time = (time.as_u64().unwrap() - years * YEAR).into();
        age(&mut record["snapshot_schedule"]["since"]);
        let taken = record["snapshots"]["taken"].as_array_mut().unwrap();
        taken.iter_mut().for_each(|it| age(&mut it["taken_at"]));
    })
    .await;
}

fn names(all: &[Snapshot]) -> Vec<&str> {
    Vec::from_iter(all.iter().map(|it| it.name.as_str()))
}

/// Makes `db` on ash, whose standby on birch takes snapshots and keeps one. Returns the first.
async fn on_standby(cluster: &Cluster) -> Vec<Snapshot> {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    schedule(cluster, disk("db"), 1, true).await.unwrap();
    let first = next(cluster, &disk("db"), &[]).await;
    assert_eq!(first[0].disks[0].hosts, [name("birch")]);
    first
}

async fn a_schedule_outlasts_its_leader_and_deletes_only_its_own(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "monday").await;
    schedule(&cluster, disk("db"), 2, false).await.unwrap();
    let first = next(&cluster, &disk("db"), &[]).await;
    cluster.replace_leader().await;
    cluster.until_settled().await;
    age(&cluster, "db", 10).await;
    let second = next(&cluster, &disk("db"), &first).await;
    assert_eq!(names(&second[..2]), names(&first));
    age(&cluster, "db", 1).await;
    let third = next(&cluster, &disk("db"), &second).await;
    assert_eq!(
        names(&third),
        ["monday", names(&second)[2], names(&third)[2]]
    );

    let off = ScheduleSnapshots {
        of: disk("db"),
        times: None,
    };
    cluster.client.schedule_snapshots(&off).await.unwrap();
    let record = cluster.record("db").await;
    assert_eq!(
        (record.snapshot_schedule, record.snapshots.taken.len()),
        (None, 3)
    );
}

async fn a_schedule_that_cannot_work_is_refused(cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "monday").await;
    assert_refused(
        schedule(&cluster, disk("db"), 255, false).await,
        "room for 256",
    );
    assert_refused(
        schedule(&cluster, disk("db"), 0, false).await,
        "at least until the next",
    );
    assert_refused(schedule(&cluster, disk("db"), 2, true).await, "no standby");
    schedule(&cluster, disk("db"), 254, false).await.unwrap();

    for number in 0..11 {
        (cluster.create_for(Some("web"), &format!("web-{number}"), "ash")).await;
        cluster
            .protect(&format!("web-{number}"), Some("birch"), false)
            .await;
    }
    assert_refused(schedule(&cluster, web(), 250, false).await, "for one VM");
    assert_refused(schedule(&cluster, web(), 2, true).await, "vm protect");
    schedule(&cluster, web(), 200, false).await.unwrap();
    assert_refused(
        schedule(&cluster, disk("web-0"), 2, false).await,
        "--vm web",
    );
}

async fn disks_join_and_leave_the_schedule_of_their_vm(cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "ash").await;
    schedule(&cluster, web(), 5, false).await.unwrap();
    let first = next(&cluster, &web(), &[]).await;
    cluster.create_for(Some("web"), "logs", "ash").await;
    let joined = next(&cluster, &disk("logs"), &first).await;
    assert_eq!(joined[0].disks_taken, 2);

    (cluster
        .client
        .set_vm(&name("logs"), &SetVm { vm: None })
        .await)
        .unwrap();
    age(&cluster, "logs", 1).await;
    assert_eq!(
        next(&cluster, &disk("logs"), &joined).await[1].disks_taken,
        1
    );
    assert_eq!(cluster.record("root").await.snapshots.taken.len(), 2);
}

async fn a_standby_that_lags_takes_none_and_loses_none(cluster: Cluster) {
    let first = on_standby(&cluster).await;
    cluster.agents["birch"].script(|report| report.copies[0].point_taken_at = None);
    cluster.agents["ash"].script(|report| report.standbys.clear());
    until(async || cluster.alert(AlertKind::StandbyReseeding).await).await;
    age(&cluster, "db", 3).await;
    let says_why = |it: &Alert| it.message.contains("the standby of db on birch");
    until(async || (cluster.alert(AlertKind::SnapshotOverdue).await).filter(says_why)).await;
    let listed = cluster.client.snapshots(&disk("db")).await.unwrap();
    assert_eq!(names(&listed), names(&first));
    assert_eq!(cluster.alert(AlertKind::SnapshotLost).await, None);
}

async fn a_removed_standby_keeps_its_snapshots_and_their_loss_is_reported(mut cluster: Cluster) {
    let snapshot = on_standby(&cluster).await.remove(0).name;
    let revert = NamedSnapshot {
        of: disk("db"),
        name: snapshot.clone(),
    };
    assert_refused(
        cluster.client.revert_to_snapshot(&revert).await,
        "standby promote db",
    );
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.client.remove_standby(&name("db")).await.unwrap();
    assert_eq!(
        cluster.record("db").await.role(standby),
        Some(Role::Retired)
    );
    let clone = crate::snapshots::clone_of("db", snapshot.as_str());
    cluster.client.create_disk(&clone).await.unwrap();
    let origin = cluster.record("clone").await.origin;
    assert!(matches!(origin, Origin::Template { holder, .. } if holder == Some(standby)));
    cluster.client.delete_disk(&name("clone")).await.unwrap();

    cluster.stop_until_down("birch").await;
    assert_eq!(cluster.alert(AlertKind::SnapshotLost).await, None);
    cluster.client.remove_host(&name("birch")).await.unwrap();
    let alert = until(async || cluster.alert(AlertKind::SnapshotLost).await).await;
    assert!(alert.message.contains("no copy of db holds"), "{alert:?}");
}

async fn a_snapshot_that_may_have_lost_a_block_is_reported(cluster: Cluster) {
    let snapshot = on_standby(&cluster).await.remove(0).name;
    cluster.agents["birch"].script(|report| {
        let snapshots = &mut report.copies[0].snapshots;
        snapshots.damaged.clone_from(&snapshots.held);
    });
    let alert = until(async || cluster.alert(AlertKind::SnapshotLost).await).await;
    assert!(
        alert.message.contains(&format!("{snapshot} may have lost")),
        "{alert:?}"
    );
}

async fn a_lost_registry_knows_the_standbys_snapshots_again(mut cluster: Cluster) {
    let first = on_standby(&cluster).await;
    cluster.restore(None).await;
    assert_eq!(
        names(&next(&cluster, &disk("db"), &[]).await),
        names(&first)
    );
    assert!(cluster.record("db").await.snapshots.taken[0].is_standbys());
    // The new registry has no proof of that copy.
    let needs_proofs = async || {
        let entry = cluster.registry.get("host/birch").await.ok()??;
        (serde_json::from_slice::<serde_json::Value>(&entry.value).ok()?["needs_proofs"] == true)
            .then_some(())
    };
    until(needs_proofs).await;
    let listed = cluster.client.snapshots(&disk("db")).await.unwrap();
    assert_eq!(listed[0].disks[0].hosts, [name("birch")]);
}
