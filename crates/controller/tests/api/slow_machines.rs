//! What follows once a host reports a drive that is far slower than its peers.

use tidewater_api::health::{DriveHealth, Spread};
use tidewater_api::*;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    a_slow_host_gets_a_copy_only_if_an_operator_names_it,
    a_slow_standby_gives_way_only_to_one_in_another_rack_than_its_owners,
}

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
    // This outlasts the time after which a slow standby is replaced.
    tokio::time::sleep(std::time::Duration::from_secs(33)).await;
    let record = cluster.record("db").await;
    let hosts = Vec::from_iter(record.standby_locations().map(|at| at.host.as_str()));
    assert_eq!(hosts, ["birch"]);
    cluster.client.uncordon_host(&name("beech")).await.unwrap();
    cluster
        .standby_until("db", |it| it.host.as_str() == "beech")
        .await;
}
