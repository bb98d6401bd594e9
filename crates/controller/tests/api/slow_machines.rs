//! What follows once a host reports a drive that is far slower than its peers.

use tidewater_api::health::{DriveHealth, Spread};
use tidewater_api::*;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    a_slow_host_gets_a_copy_only_if_an_operator_names_it,
    a_slow_standby_gives_way_only_to_one_in_another_rack_than_its_owners,
    a_slow_standby_is_better_than_none,
    a_standby_that_limps_is_promoted_only_if_it_is_still_in_sync,
    a_promotion_that_a_guest_cannot_follow_fails_and_says_that_the_owner_serves,
    only_the_owner_is_told_where_the_guests_of_its_disk_are,
    standbys_that_have_waited_for_a_better_host_leave_four_at_a_time,
}

/// This outlasts the time after which a slow standby is replaced.
const PAST_REPLACING: std::time::Duration = std::time::Duration::from_secs(33);

/// Makes the drive of `host` so slow that it needs no peers, and waits for the verdict.
async fn limp(cluster: &mut Cluster, host: &str) {
    let (low, high) = (100_000, 100_000);
    cluster.agent(host).script(move |report| {
        report.health.drives = vec![DriveHealth {
            drive: None,
            spins: false,
            service_micros: Spread { low, high },
        }];
    });
    until(async || cluster.host(host).await.slow.pop()).await;
}

async fn a_slow_host_gets_a_copy_only_if_an_operator_names_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    for host in ["aspen", "beech"] {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    limp(&mut cluster, "birch").await;
    let alert = until(async || cluster.alert(AlertKind::DriveSlow).await).await;
    assert_eq!(alert.host, Some(name("birch")));
    let anywhere = StartMove {
        to: None,
        ..move_to("db", "birch")
    };
    let refused = cluster.client.start_move(&anywhere).await;
    assert_refused(refused, "birch has a slow drive");
    cluster.relocate("db", "birch").await;
}

async fn a_slow_standby_gives_way_only_to_one_in_another_rack_than_its_owners(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.client.cordon_host(&name("beech")).await.unwrap();
    limp(&mut cluster, "birch").await;
    tokio::time::sleep(PAST_REPLACING).await;
    let record = cluster.record("db").await;
    let hosts = Vec::from_iter(record.standby_locations().map(|at| at.host.as_str()));
    assert_eq!(hosts, ["birch"]);
    cluster.client.uncordon_host(&name("beech")).await.unwrap();
    cluster
        .standby_until("db", |it| it.host.as_str() == "beech")
        .await;
}

async fn a_slow_standby_is_better_than_none(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    for host in ["aspen", "beech"] {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    limp(&mut cluster, "birch").await;
    assert_eq!(cluster.protect("db", None, false).await.host, name("birch"));
}

async fn a_standby_that_limps_is_promoted_only_if_it_is_still_in_sync(mut cluster: Cluster) {
    (cluster.agent("ash")).script(|report| {
        report
            .standbys
            .iter_mut()
            .for_each(|it| it.is_limping = true)
    });
    for (disk, is_sync) in [("behind", false), ("in-sync", true)] {
        cluster.create(disk, "ash").await;
        cluster.protect(disk, Some("birch"), is_sync).await;
    }
    cluster.standby_until("in-sync", |it| it.can_promote).await;
    assert_refused(
        cluster.client.promote_standby(&name("behind")).await,
        "too slow",
    );
    cluster.agent("ash").stop().await;
    cluster
        .client
        .promote_standby(&name("in-sync"))
        .await
        .unwrap();
}

async fn a_promotion_that_a_guest_cannot_follow_fails_and_says_that_the_owner_serves(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.decline_handoffs(true);
    cluster.agent("ash").script(|report| {
        for job in &mut report.moves {
            job.unreached_by = Some(name("aspen"));
        }
    });
    let why = "guest on aspen cannot reach the destination. ash still serves it";
    assert_refused(cluster.client.promote_standby(&name("db")).await, why);
}

async fn only_the_owner_is_told_where_the_guests_of_its_disk_are(mut cluster: Cluster) {
    let db = cluster.create("db", "ash").await.name;
    (cluster.agent("birch")).script(|report| report.guests = [(name("db"), 1)].into());
    let told = async |host| cluster.client.guests_hosts(&name(host), &db).await.ok();
    let hosts = until(async || told("ash").await.filter(|it| !it.is_empty())).await;
    assert_eq!(Vec::from_iter(hosts.into_keys()), [name("birch")]);
    assert!(until(async || told("aspen").await).await.is_empty());
}

async fn standbys_that_have_waited_for_a_better_host_leave_four_at_a_time(mut cluster: Cluster) {
    let (disks, mut old) = (["a", "b", "c", "d", "e", "f"], Vec::new());
    for disk in disks {
        cluster.create(disk, "ash").await;
        cluster.protect(disk, Some("birch"), false).await;
        old.push(cluster.record(disk).await.standby.unwrap().location.copy);
    }
    // No replacement ever catches up, so none makes way for another.
    cluster
        .agent("ash")
        .script(move |report| report.standbys.retain(|it| old.contains(&it.copy)));
    for host in ["aspen", "beech"] {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    limp(&mut cluster, "birch").await;
    tokio::time::sleep(PAST_REPLACING).await;
    cluster.client.uncordon_host(&name("beech")).await.unwrap();
    let leaving = async || {
        let mut count = 0;
        for disk in disks {
            count += cluster.record(disk).await.standby_locations().count() - 1;
        }
        count
    };
    until(async || (leaving().await > 0).then_some(())).await;
    assert!(leaving().await <= 4);
}
