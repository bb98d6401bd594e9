//! Tests of what the controller decides about snapshots.

use tidewater_api::*;
use tidewater_ownership::{Origin, Role, SNAPSHOTS_MAX, SnapshotId};

use crate::agent::{ALLOCATED_BYTES, SNAPSHOT_BYTES};
use crate::cluster::{Cluster, assert_refused, name, until};
use crate::upgrades::edit_entry;

on_both_registries! {
    a_vms_snapshot_is_taken_listed_and_deleted_as_one,
    a_snapshot_that_its_host_fails_to_take_leaves_no_trace,
    a_snapshot_of_disks_on_two_hosts_is_refused,
    a_restored_or_lost_registry_finds_the_snapshots_again,
    a_deleted_snapshot_stays_deleted_on_a_standby_that_was_away,
    the_last_holder_of_a_snapshot_stays_until_that_is_deleted,
    a_failed_owner_seeds_the_new_standby_if_its_heir_has_every_snapshot,
    a_standby_that_is_removed_stays_if_only_it_holds_a_snapshot,
    a_namesake_has_none_of_a_deleted_disks_snapshots,
    a_clone_has_its_snapshots_size_and_keeps_that_from_being_deleted,
    an_evacuation_counts_the_snapshots_bytes,
    a_host_adds_no_snapshot_to_a_disk_of_which_it_has_no_copy,
    a_disk_with_all_its_snapshots_still_moves,
    a_vm_gets_no_more_snapshots_than_one_transaction_can_store,
    claims_that_are_too_large_together_win_one_by_one,
    a_standby_is_replaced_only_once_its_replacement_has_the_snapshots,
    a_standby_has_room_promised_for_the_snapshots_that_it_lacks,
    a_snapshot_that_only_a_forgotten_standby_holds_is_listed_again,
    a_kept_copy_that_alone_holds_a_snapshot_is_not_discarded,
    a_living_owner_keeps_its_disk_until_the_sync_standby_has_the_snapshots,
}

fn of(disk: &str, snapshot: &str) -> NamedSnapshot {
    NamedSnapshot {
        of: BackupSubject::Disk(name(disk)),
        name: name(snapshot),
    }
}

async fn take(cluster: &Cluster, disk: &str, snapshot: &str) -> Snapshot {
    (cluster.client.create_snapshot(&of(disk, snapshot)).await).unwrap()
}

async fn delete(cluster: &Cluster, disk: &str, snapshot: &str) {
    (cluster.client.delete_snapshot(&of(disk, snapshot)).await).unwrap();
}

/// The names of the disk's snapshots, once the cluster can say.
async fn names(cluster: &Cluster, disk: &str) -> Vec<String> {
    let of = BackupSubject::Disk(name(disk));
    let listed = until(async || cluster.client.snapshots(&of).await.ok()).await;
    Vec::from_iter(listed.iter().map(|it| it.name.to_string()))
}

/// Waits until the copies on `host` hold just this many snapshots.
async fn until_holding(cluster: &Cluster, host: &str, count: usize) {
    let held = || {
        (cluster.agents[host].copies().values())
            .map(|it| it.snapshots.held.len())
            .sum::<usize>()
    };
    until(async || (held() == count).then_some(())).await;
}

/// Has the copies on `host` lose their snapshots, as a full drive makes them.
fn lose_snapshots(cluster: &Cluster, host: &str) {
    let mut state = cluster.agents[host].state.lock();
    state.snapshots.clear();
    for record in state.orders.records.clone() {
        if let Some(copy) = state.copies.get_mut(&record.owner.copy) {
            let given_up = Vec::from_iter(
                (record.snapshots.taken.iter()).map(|it| (it.id, "its drive was full".to_owned())),
            );
            copy.snapshots = tidewater_ownership::SnapshotReport::new(
                Some(&record),
                copy.copy,
                &[],
                &given_up,
                0,
            );
        }
    }
}

async fn a_vms_snapshot_is_taken_listed_and_deleted_as_one(cluster: Cluster) {
    for disk in ["root", "logs"] {
        cluster.create_for(Some("web"), disk, "ash").await;
    }
    cluster.protect("root", Some("birch"), false).await;
    let request = NamedSnapshot {
        of: BackupSubject::Vm("web".to_owned()),
        name: name("monday"),
    };
    let taken = cluster.client.create_snapshot(&request).await.unwrap();

    let id = cluster.record("root").await.snapshots.taken[0].id;
    let [logs, root] = &taken.disks[..] else {
        panic!("{taken:?}")
    };
    assert_eq!(
        logs.uri,
        Some(format!("nbd://ash:10809/snapshot/logs/{id}"))
    );
    assert_eq!(root.hosts, [name("ash"), name("birch")]);
    assert_eq!(
        cluster.client.snapshots(&request.of).await.unwrap(),
        [taken]
    );
    assert_refused(
        cluster.client.create_snapshot(&request).await,
        "a snapshot monday already",
    );
    assert_refused(
        cluster.client.create_snapshot(&of("logs", "monday")).await,
        "already",
    );

    cluster.client.delete_snapshot(&request).await.unwrap();
    assert_eq!(cluster.client.snapshots(&request.of).await.unwrap(), []);
    assert_refused(
        cluster.client.delete_snapshot(&request).await,
        "no snapshot monday",
    );
    until_holding(&cluster, "ash", 0).await;
    until_holding(&cluster, "birch", 0).await;
}

async fn a_snapshot_that_its_host_fails_to_take_leaves_no_trace(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agent("ash").script(|report| {
        (report.host_tasks.iter_mut()).for_each(|(_, it)| *it = Err("its drive is full".into()));
    });
    assert_refused(
        cluster.client.create_snapshot(&of("db", "monday")).await,
        "its drive is full",
    );
    let snapshots = cluster.record("db").await.snapshots;
    assert_eq!((snapshots.taken, snapshots.pending), (vec![], vec![]));
    until_holding(&cluster, "ash", 0).await;
}

async fn a_snapshot_of_disks_on_two_hosts_is_refused(cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "ash").await;
    cluster.create_for(Some("web"), "logs", "birch").await;
    let request = NamedSnapshot {
        of: BackupSubject::Vm("web".to_owned()),
        name: name("monday"),
    };
    assert_refused(
        cluster.client.create_snapshot(&request).await,
        "several hosts",
    );
}

async fn a_restored_or_lost_registry_finds_the_snapshots_again(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    let backup = cluster.backup().await;
    take(&cluster, "db", "tuesday").await;
    for backup in [Some(&backup), None] {
        cluster.restore(backup).await;
        if backup.is_none() {
            for host in cluster.agents.keys() {
                until(async || cluster.client.host(&name(host)).await.ok()).await;
            }
        }
        until(async || (names(&cluster, "db").await == ["monday", "tuesday"]).then_some(())).await;
        until_holding(&cluster, "ash", 2).await;
    }
    cluster.until_served_by("db", "ash").await;
    delete(&cluster, "db", "tuesday").await;
    until_holding(&cluster, "ash", 1).await;
}

async fn a_deleted_snapshot_stays_deleted_on_a_standby_that_was_away(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    for snapshot in ["monday", "tuesday", "wednesday"] {
        take(&cluster, "db", snapshot).await;
    }
    cluster.agent("birch").stop().await;
    delete(&cluster, "db", "monday").await;
    until_holding(&cluster, "ash", 2).await;
    // A change drops the tombstones that are no longer needed.
    delete(&cluster, "db", "tuesday").await;
    cluster.start_cold().await;

    cluster.agent("birch").start();
    until_holding(&cluster, "birch", 1).await;
    assert_eq!(names(&cluster, "db").await, ["wednesday"]);
    // This returns once both copies have reported again.
    take(&cluster, "db", "thursday").await;
    assert_eq!(cluster.record("db").await.snapshots.deleted, []);
}

async fn the_last_holder_of_a_snapshot_stays_until_that_is_deleted(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    cluster.agents["birch"].state.lock().misses_snapshots = true;
    cluster.protect("db", Some("birch"), true).await;
    let old = cluster.record("db").await.owner.copy;
    cluster.stop_until_down("ash").await;
    cluster.client.promote_standby(&name("db")).await.unwrap();
    cluster.until_served_by("db", "birch").await;

    let alert = until(async || cluster.alert(AlertKind::SnapshotLost).await).await;
    assert!(
        alert.message.contains("ash is down, and may hold monday"),
        "{alert:?}"
    );
    let (db, ash) = (name("db"), name("ash"));
    assert_refused(
        cluster.client.discard_copy(&db, &ash).await,
        "last to hold a snapshot",
    );

    cluster.agent("ash").start();
    cluster.until_stale("ash", old).await;
    assert_eq!(cluster.record("db").await.role(old), Some(Role::Retired));

    delete(&cluster, "db", "monday").await;
    until(async || {
        cluster
            .alert(AlertKind::SnapshotLost)
            .await
            .is_none()
            .then_some(())
    })
    .await;
    cluster.client.discard_copy(&db, &ash).await.unwrap();
}

async fn a_failed_owner_seeds_the_new_standby_if_its_heir_has_every_snapshot(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    take(&cluster, "db", "monday").await;
    let old = cluster.record("db").await.owner.copy;
    cluster.stop_until_down("ash").await;
    cluster.client.promote_standby(&name("db")).await.unwrap();

    until(async || {
        cluster
            .record("db")
            .await
            .role(old)
            .filter(|it| *it == Role::Discarded)
    })
    .await;
    assert_eq!(cluster.alert(AlertKind::SnapshotLost).await, None);
}

async fn a_standby_that_is_removed_stays_if_only_it_holds_a_snapshot(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    take(&cluster, "db", "monday").await;
    let is_listed = || {
        !cluster.agents["ash"].state.lock().orders.records[0]
            .snapshots
            .taken
            .is_empty()
    };
    until(async || is_listed().then_some(())).await;
    lose_snapshots(&cluster, "ash");
    let alert = until(async || cluster.alert(AlertKind::SnapshotLost).await).await;
    assert!(
        alert.message.contains("birch still holds monday"),
        "{alert:?}"
    );

    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.client.remove_standby(&name("db")).await.unwrap();
    assert_eq!(
        cluster.record("db").await.role(standby),
        Some(Role::Retired)
    );
    let listed = cluster
        .client
        .snapshots(&of("db", "monday").of)
        .await
        .unwrap();
    assert_eq!(listed[0].disks[0].hosts, [name("birch")]);
}

async fn a_namesake_has_none_of_a_deleted_disks_snapshots(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    // The owner's copy is kept, with its snapshot.
    cluster.stop_until_down("ash").await;
    cluster.client.force_delete_disk(&name("db")).await.unwrap();
    cluster.create("db", "birch").await;
    cluster.agent("ash").start();
    cluster.start_cold().await;
    cluster.until_settled().await;
    until(async || cluster.alert(AlertKind::CopyKept).await).await;

    assert!(names(&cluster, "db").await.is_empty());
    let request = clone_of("db", "monday");
    assert_refused(
        cluster.client.create_disk(&request).await,
        "db has no snapshot monday",
    );
}

fn clone_of(disk: &str, snapshot: &str) -> CreateDisk {
    CreateDisk {
        name: name("clone"),
        size_bytes: None,
        host: Some(name("birch")),
        vm: None,
        from: Some(name(disk)),
        snapshot: Some(name(snapshot)),
        provisioning: Default::default(),
    }
}

async fn a_clone_has_its_snapshots_size_and_keeps_that_from_being_deleted(cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    (cluster
        .client
        .resize_disk(&disk.name, 2 * disk.size_bytes)
        .await)
        .unwrap();
    let small = CreateDisk {
        size_bytes: Some(disk.size_bytes - 512),
        ..clone_of("db", "monday")
    };
    assert_refused(
        cluster.client.create_disk(&small).await,
        "cannot be smaller",
    );

    cluster.agents["birch"].state.lock().declines = true;
    let request = clone_of("db", "monday");
    let meddle = async {
        let clone = cluster.stored_record("clone").await;
        let id = cluster.record("db").await.snapshots.taken[0].id;
        assert!(matches!(clone.origin, Origin::Template { snapshot, .. } if snapshot == Some(id)));
        let deletion = cluster.client.delete_snapshot(&of("db", "monday")).await;
        assert_refused(deletion, "clone is being copied");
        cluster.decline_handoffs(false);
    };
    let (clone, ()) = tokio::join!(cluster.client.create_disk(&request), meddle);
    assert_eq!(clone.unwrap().size_bytes, disk.size_bytes);
    assert!(names(&cluster, "clone").await.is_empty());
    delete(&cluster, "db", "monday").await;
}

async fn an_evacuation_counts_the_snapshots_bytes(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    for snapshot in 0..8 {
        take(&cluster, "db", &snapshot.to_string()).await;
    }
    // The image would fit on birch, and the image with its snapshots would not.
    cluster.agent("birch").script(|report| {
        (report.capacity_bytes, report.free_bytes) = (4 * ALLOCATED_BYTES, 4 * ALLOCATED_BYTES);
    });
    until(async || (cluster.host("birch").await.free_bytes == 4 * ALLOCATED_BYTES).then_some(()))
        .await;
    let job = crate::cluster::move_to("db", "birch");
    assert_refused(cluster.client.start_move(&job).await, "birch");

    let request = serde_json::json!({ "hosts": ["ash"], "dry_run": true });
    let plan = cluster
        .client
        .evacuate(&serde_json::from_value(request).unwrap())
        .await
        .unwrap();
    assert_eq!(plan.bytes_remaining, ALLOCATED_BYTES + 8 * SNAPSHOT_BYTES);
}

async fn a_host_adds_no_snapshot_to_a_disk_of_which_it_has_no_copy(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("own", "birch").await;
    take(&cluster, "own", "planted").await;
    let victim = cluster.record("db").await;
    let mut planted = cluster.record("own").await.snapshots.taken[0].clone();
    (planted.id.0, planted.listed.generation) = (1, 0);
    cluster.agent("birch").script(move |report| {
        let mut lie = report.copies[0].clone();
        lie.snapshots.forgotten = vec![planted.clone()];
        report.copies[0] = lie.clone();
        (lie.disk, lie.copy, lie.name) = (victim.id, victim.owner.copy, victim.name.clone());
        report.copies.push(lie);
    });
    // Its word about its own disk is taken in the same step.
    until(async || (names(&cluster, "own").await.len() == 2).then_some(())).await;
    assert!(names(&cluster, "db").await.is_empty());
}

async fn a_disk_with_all_its_snapshots_still_moves(cluster: Cluster) {
    cluster.create("db", "ash").await;
    for first in (0..SNAPSHOTS_MAX).step_by(16) {
        let names = Vec::from_iter((first..first + 16).map(|it| format!("{it:n<128}")));
        futures_util::future::join_all(names.iter().map(|it| take(&cluster, "db", it))).await;
    }
    assert_refused(
        cluster.client.create_snapshot(&of("db", "more")).await,
        "which is 256",
    );
    cluster.relocate("db", "birch").await;
    until_holding(&cluster, "birch", SNAPSHOTS_MAX).await;
    assert_eq!(names(&cluster, "db").await.len(), SNAPSHOTS_MAX);
}

/// Makes the disk's record list all but one of the snapshots that it may have, each with the longest name.
async fn fill_record(cluster: &Cluster, disk: &str) {
    let record = cluster.record(disk).await;
    let snapshot = |number: usize| tidewater_ownership::Snapshot {
        id: SnapshotId(number as u64),
        name: name(&format!("{number:n<128}")),
        taken_at: 0,
        size_bytes: record.size_bytes,
        disks: 1,
        listed: record.mark(),
    };
    let taken = serde_json::json!({ "taken": Vec::from_iter((1..SNAPSHOTS_MAX).map(snapshot)) });
    edit_entry(cluster, &format!("disk/{}", record.id), |it| {
        it["snapshots"] = taken
    })
    .await;
}

async fn a_vm_gets_no_more_snapshots_than_one_transaction_can_store(cluster: Cluster) {
    for disk in (0..9).map(|it| format!("disk-{it}")) {
        cluster.create_for(Some("web"), &disk, "ash").await;
        fill_record(&cluster, &disk).await;
    }
    until(async || (names(&cluster, "disk-8").await.len() == SNAPSHOTS_MAX - 1).then_some(()))
        .await;
    let more = cluster.client.create_snapshot(&of("disk-0", "more")).await;
    assert_refused(more, "more snapshots than the registry can store");
}

async fn claims_that_are_too_large_together_win_one_by_one(mut cluster: Cluster) {
    let disks = Vec::from_iter((0..20).map(|it| format!("disk-{it}")));
    for disk in &disks {
        cluster.create(disk, "ash").await;
    }
    cluster.agent("ash").stop().await;
    let mut claims = Vec::new();
    for disk in &disks {
        fill_record(&cluster, disk).await;
        claims.push(crate::batches::claim_of(&cluster.record(disk).await));
    }
    let ash = name("ash");
    assert_refused(
        cluster.client.claim_each(&ash, &claims).await,
        "too large for one transaction",
    );
    for claim in &claims {
        assert!(
            cluster
                .client
                .compare_and_swap(&ash, claim)
                .await
                .unwrap()
                .won
        );
    }
}

async fn a_standby_is_replaced_only_once_its_replacement_has_the_snapshots(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    take(&cluster, "db", "monday").await;
    cluster.create("plain", "ash").await;
    cluster.protect("plain", Some("birch"), false).await;
    let miss = |misses| {
        for host in ["aspen", "beech"] {
            cluster.agents[host].state.lock().misses_snapshots = misses;
        }
    };
    miss(true);
    let request = serde_json::from_value(serde_json::json!({ "hosts": ["birch"] })).unwrap();
    cluster.client.evacuate(&request).await.unwrap();

    let standby = async |disk| cluster.record(disk).await.standby.unwrap().location.host;
    let is_replaced = async |disk| (standby(disk).await != name("birch")).then_some(());
    until(async || is_replaced("plain").await).await;
    // This returns only after further reports of the owner and the standby.
    take(&cluster, "db", "tuesday").await;
    assert_eq!(standby("db").await, name("birch"));
    miss(false);
    until(async || is_replaced("db").await).await;
}

async fn a_standby_has_room_promised_for_the_snapshots_that_it_lacks(cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    cluster.agents["birch"].state.lock().misses_snapshots = true;
    cluster.protect("db", Some("birch"), false).await;
    until_holding(&cluster, "birch", 0).await;
    let promised = async || cluster.host("birch").await.space.promised_bytes;
    let expected = SNAPSHOT_BYTES..ALLOCATED_BYTES;
    until(async || expected.contains(&promised().await).then_some(())).await;
    cluster.agents["birch"].state.lock().misses_snapshots = false;
    until(async || (promised().await == 0).then_some(())).await;
}

async fn a_snapshot_that_only_a_forgotten_standby_holds_is_listed_again(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.protect("db", Some("birch"), false).await;
    take(&cluster, "db", "monday").await;
    until(async || {
        let state = cluster.agents["ash"].state.lock();
        state.orders.records[0]
            .snapshots
            .pending
            .is_empty()
            .then_some(())
    })
    .await;
    lose_snapshots(&cluster, "ash");
    cluster.restore(Some(&backup)).await;

    let alert = until(async || cluster.alert(AlertKind::SnapshotLost).await).await;
    assert!(
        alert.message.contains("birch still holds monday"),
        "{alert:?}"
    );
}

async fn a_living_owner_keeps_its_disk_until_the_sync_standby_has_the_snapshots(cluster: Cluster) {
    cluster.create("db", "ash").await;
    assert_eq!(
        take(&cluster, "db", "monday").await.disks[0].missing_on,
        None
    );
    cluster.agents["birch"].state.lock().misses_snapshots = true;
    cluster.protect("db", Some("birch"), true).await;
    let (db, subject) = (name("db"), of("db", "monday").of);
    let missing_on = async || {
        let mut listed = cluster.client.snapshots(&subject).await.unwrap();
        listed.remove(0).disks.remove(0).missing_on
    };
    assert_eq!(missing_on().await, Some(name("birch")));
    let refused = cluster.client.promote_standby(&db).await;
    assert_refused(refused, "yet to be sent the snapshot monday");

    cluster.agents["birch"].state.lock().misses_snapshots = false;
    until(async || missing_on().await.is_none().then_some(())).await;
    cluster.client.promote_standby(&db).await.unwrap();
}

async fn a_kept_copy_that_alone_holds_a_snapshot_is_not_discarded(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    take(&cluster, "db", "monday").await;
    cluster.agents["birch"].state.lock().misses_snapshots = true;
    cluster.protect("db", Some("birch"), true).await;
    cluster.stop_until_down("ash").await;
    cluster.client.promote_standby(&name("db")).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    let key = format!("disk/{}", cluster.record("db").await.id);
    let reason = serde_json::json!(tidewater_ownership::KeepReason::AheadOfOwner);
    edit_entry(&cluster, &key, |it| it["retired"][0]["kept"] = reason).await;
    let (db, ash) = (name("db"), name("ash"));
    until(async || cluster.alert(AlertKind::CopyKept).await).await;

    let discard = || {
        let options = DiscardOptions {
            force: false,
            kept: true,
        };
        cluster.client.discard_copy_with(&db, &ash, options)
    };
    assert_refused(discard().await, "last to hold a snapshot");
    delete(&cluster, "db", "monday").await;
    discard().await.unwrap();
}
