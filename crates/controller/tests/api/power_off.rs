//! Tests of what the disks that have left a host still need it for, and of the alert once it is off.

use tidewater_api::*;
use tidewater_ownership::AttachMode;

use crate::cluster::{Cluster, Kind, assert_refused, name, patiently, until};

/// Waits until `ash` is unsafe for a reason that has these words.
async fn until_unsafe(cluster: &Cluster, saying: &str) {
    until(async || {
        let host = cluster.client.host(&name("ash")).await.ok()?;
        assert!(!host.safe_to_power_off, "nothing says {saying:?}");
        (host.unsafe_reasons.iter().any(|it| it.contains(saying))).then_some(())
    })
    .await;
}

async fn until_safe(cluster: &Cluster) {
    let ash = async || cluster.client.host(&name("ash")).await.ok();
    until(async || ash().await.filter(|host| host.safe_to_power_off)).await;
}

/// Moves `db` from `ash` to `birch`, while a guest on `beech` has it open.
async fn move_under_a_guest() -> Cluster {
    let mut cluster = Cluster::start(Kind::Embedded).await;
    cluster.create("db", "ash").await;
    cluster.agent("beech").script(|report| {
        report.guests.insert(name("db"), 1);
    });
    until(async || (cluster.host("beech").await.guests == 1).then_some(())).await;
    cluster.hand_over("db", "birch").await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_owner_is_needed_until_a_guests_host_has_found_the_new_one() {
    patiently(async {
        let mut cluster = move_under_a_guest().await;
        until_unsafe(&cluster, "guests on beech").await;
        cluster.agent("birch").script(|report| {
            report.forwarders.insert(name("db"), vec![name("beech")]);
        });
        until_safe(&cluster).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_owner_is_needed_by_a_silent_host_under_any_leader_until_that_is_waived() {
    patiently(async {
        let mut cluster = move_under_a_guest().await;
        cluster.stop_until_down("beech").await;
        until_unsafe(&cluster, "guests on beech").await;
        cluster.replace_leader().await;
        until_unsafe(&cluster, "nothing has been heard from beech").await;
        cluster.waive("beech").await;
        until_safe(&cluster).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_that_the_leader_has_not_heard_matters_only_if_an_attached_disk_is_attached_there() {
    for guests_host in ["birch", "beech"] {
        patiently(async {
            let mut cluster = Cluster::start(Kind::Embedded).await;
            cluster.create("db", "ash").await;
            cluster.hand_over("db", "birch").await;
            let path = format!("/v1/disks/db/attachments/{guests_host}");
            let attaching = tokio::spawn(cluster.request(reqwest::Method::PUT, &path).send());
            until(async || {
                cluster
                    .record("db")
                    .await
                    .attachments
                    .live()
                    .first()
                    .map(drop)
            })
            .await;
            attaching.abort();
            cluster.stop_until_down("beech").await;
            cluster.replace_leader().await;
            match guests_host {
                "birch" => until_safe(&cluster).await,
                _ => until_unsafe(&cluster, "nothing has been heard from beech").await,
            }
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_owner_is_needed_by_a_silent_host_whose_guest_only_the_owner_has_reported() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.stop_until_down("beech").await;
        cluster.agent("ash").script(|report| {
            report.forwarders.insert(name("db"), vec![name("beech")]);
        });
        cluster.hand_over("db", "birch").await;
        until_unsafe(&cluster, "guests on beech").await;
        cluster
            .agent("ash")
            .script(|report| report.forwarders.clear());
        let ash = async || cluster.client.host(&name("ash")).await.ok();
        until(async || ash().await.filter(|host| host.unsafe_reasons.len() == 1)).await;
        until_unsafe(&cluster, "guests on beech").await;

        cluster.agent("beech").start();
        until_safe(&cluster).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_templates_former_owner_is_needed_while_it_holds_the_instant_that_is_being_copied() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("golden", "ash").await;
        cluster.agents["beech"].state.lock().declines = true;
        let request = CreateDisk {
            name: name("db"),
            size_bytes: None,
            host: Some(name("beech")),
            vm: None,
            from: Some(name("golden")),
            snapshot: None,
            provisioning: Default::default(),
        };
        let client = cluster.new_client(&cluster.security);
        let creation = tokio::spawn(async move { client.create_disk(&request).await });
        cluster.disk_until("db", |_| true).await;
        cluster.hand_over("golden", "birch").await;
        until_unsafe(&cluster, "being copied from golden").await;

        cluster.agent("ash").script(|report| {
            (report.copies.iter_mut()).for_each(|copy| copy.holds_instant = Some(false));
        });
        until_safe(&cluster).await;
        creation.abort();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_alert_of_a_cordoned_host_that_has_died_outlasts_its_failover() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let ash = name("ash");
        cluster.create("db", "birch").await;
        let known = cluster.agents["ash"].state.clone();
        cluster.agent("ash").script(|report| {
            report.guests.insert(name("db"), 1);
            report.sockets.insert(name("db"), Ok("/db.sock".into()));
        });
        let client = cluster.new_client(&cluster.security);
        let attaching = tokio::spawn(async move {
            (client.attach_disk(&name("db"), &name("ash"), AttachMode::Exclusive)).await
        });
        until(async || known.lock().orders.records.first().map(drop)).await;
        attaching.abort();
        cluster.client.cordon_host(&ash).await.unwrap();
        let has_guests = async |cluster: &Cluster| {
            let entry = cluster.registry.get("host/ash").await.unwrap().unwrap();
            String::from_utf8_lossy(&entry.value).contains("has_guests")
        };
        until(async || has_guests(&cluster).await.then_some(())).await;

        cluster.stop_until_down("ash").await;
        cluster.client.start_failover(&ash).await.unwrap();
        cluster.disk_until("db", |disk| disk.writer.is_none()).await;
        // A whole move takes several rounds of planning, any of which could end the alert.
        cluster.hand_over("db", "beech").await;
        cluster.replace_leader().await;
        let alert = cluster.alert(AlertKind::HostDown).await.expect("it fires");
        assert!(alert.message.contains("host cordon ash"), "{alert:?}");

        cluster.client.cordon_host(&ash).await.unwrap();
        assert_eq!(cluster.alert(AlertKind::HostDown).await, None);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn libvirt_does_not_vouch_for_an_idle_client_that_is_none_of_its_machines() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "birch").await;
        (cluster.agent("ash")).script(|report| _ = report.absent_guests.insert(name("db")));
        let (client, ash) = (&cluster.client, name("ash"));
        client
            .report_domains(&ash, &Default::default())
            .await
            .unwrap();
        until_unsafe(&cluster, "may be idle").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_host_whose_drive_has_failed_a_flush_must_not_be_shut_down_in_order() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        until_safe(&cluster).await;
        cluster.agent("ash").script(|report| {
            report.drives = vec![drives::DriveReport {
                file_bytes_max: None,
                path: "/data".into(),
                id: None,
                capacity_bytes: 0,
                free_bytes: 0,
                problem: Some(drives::STOPPED.into()),
            }];
        });
        let has_advice = |alert: &Alert| alert.message.ends_with(drives::STOPPED);
        let alerts = async || cluster.client.alerts().await.ok();
        until(async || alerts().await.filter(|all| all.iter().any(has_advice))).await;
        until_unsafe(&cluster, "reset without unmounting").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_reader_of_a_snapshot_is_no_guest() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "birch").await;
        let connect = async |all: u32| {
            cluster.agents["ash"].script(move |report| {
                report.guests.insert(name("db"), all);
                report.tools.insert(name("db"), 1);
            });
            until(async || (cluster.host("ash").await.guests == u64::from(all)).then_some(()))
                .await;
        };
        connect(2).await;
        assert_refused(
            cluster.client.delete_disk(&name("db")).await,
            "a guest on ash",
        );
        connect(1).await;
        assert!(!cluster.host("ash").await.safe_to_power_off);
        cluster.client.delete_disk(&name("db")).await.unwrap();
    })
    .await;
}
