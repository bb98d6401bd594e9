//! A compromised host may report anything, and the controller must survive that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use reqwest::Method;
use tidewater_api::agent::{CopyReport, Report};
use tidewater_api::*;
use tidewater_ownership::{AttachMode, Change, CopyId, DiskId, DiskRecord, Origin};
use tidewater_registry::Transaction;

use crate::agent::{Agent, claim};
use crate::cluster::{Cluster, Kind, name, patiently, until};

/// Gives every gauge a value from one end of its range or the other.
fn exaggerate(report: &mut Report, random: &mut fastrand::Rng) {
    let mut counts = vec![
        &mut report.capacity_bytes,
        &mut report.free_bytes,
        &mut report.forwarded_bytes_per_second,
        report.certificate_expires_at.insert(0),
        report.registration.uplink_bytes_per_second.insert(0),
    ];
    let mut measures = Vec::new();
    for copy in &mut report.copies {
        counts.extend([&mut copy.allocated_bytes, &mut copy.write_bytes_per_second]);
        counts.extend([&mut copy.flushes_per_second, &mut copy.bytes_received]);
        counts.extend([&mut copy.writes_per_second, copy.point_taken_at.insert(0)]);
    }
    for job in &mut report.moves {
        counts.extend([&mut job.bytes_remaining, &mut job.copy_bytes_per_second]);
        counts.extend([&mut job.dirty_bytes_per_second, &mut job.move_stats.passes]);
        counts.extend([
            &mut job.move_stats.bytes_sent,
            &mut job.move_stats.pause_micros,
        ]);
        measures.extend([&mut job.throttled, &mut job.peer_silent_seconds]);
    }
    for standby in &mut report.standbys {
        counts.extend([&mut standby.bytes_per_second, &mut standby.bytes_remaining]);
        measures.push(standby.lag_seconds.insert(0.0));
    }
    counts
        .into_iter()
        .for_each(|count| *count = [0, 1, u64::MAX, u64::MAX][random.usize(..4)]);
    measures
        .into_iter()
        .for_each(|value| *value = [f64::MIN, 0.0, f64::MAX][random.usize(..3)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_number_in_a_report_stops_the_controller() {
    let seed = fastrand::u64(..);
    println!("seed {seed}");
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        for disk in ["one", "two", "three", "four"] {
            cluster.create(disk, "ash").await;
            cluster.protect(disk, None, false).await;
        }
        cluster.decline_handoffs(true);
        cluster
            .client
            .set_rack_uplink("a", Some(1 << 30))
            .await
            .unwrap();
        let order = StartEvacuation {
            hosts: vec![name("ash")],
            ..Default::default()
        };
        let evacuation = cluster.client.evacuate(&order).await.unwrap();
        let lies = Arc::new(AtomicU64::new(0));
        for agent in cluster.agents.values() {
            let lies = lies.clone();
            agent.script(move |report| {
                exaggerate(
                    report,
                    &mut fastrand::Rng::with_seed(seed ^ lies.fetch_add(1, Relaxed)),
                );
            });
        }
        let views = [
            "hosts",
            "racks",
            "disks",
            "moves",
            "evacuations",
            "alerts",
            "events",
            "status",
        ];
        while lies.load(Relaxed) < 400 {
            for path in views
                .map(|view| format!("/v1/{view}"))
                .into_iter()
                .chain(["/metrics".into()])
            {
                let answer = cluster.request(Method::GET, &path).send().await.unwrap();
                assert!(answer.status().is_success(), "{path}: {answer:?}");
            }
        }

        cluster
            .agents
            .values()
            .for_each(|agent| agent.script(|_| {}));
        cluster.decline_handoffs(false);
        let has_ended = |evacuation: &Evacuation| evacuation.state.is_final();
        until(async || {
            cluster
                .client
                .evacuation(&evacuation.id)
                .await
                .ok()
                .filter(has_ended)
        })
        .await;
    })
    .await;
}

/// Starts a cluster with `db` on `ash` and a later disk on `birch`, whose epoch is the higher.
/// Returns what `birch` reports of its own disk, and a backup from before that disk was made.
async fn start_with_two_disks() -> (Cluster, CopyReport, serde_json::Value) {
    let cluster = Cluster::start(Kind::Embedded).await;
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.create("own", "birch").await;
    let (birch, record) = (&cluster.agents["birch"], cluster.record("own").await);
    let answer = birch.compare_and_swap(&record, claim(&record)).await;
    assert!(answer.unwrap().won);
    let own = birch.copies()[&record.owner.copy].clone();
    (cluster, own, backup)
}

/// Returns a copy of a disk that no registry has made.
fn invented(model: &CopyReport, number: u64) -> CopyReport {
    CopyReport {
        disk: DiskId::from_u128(number.into()),
        name: name(&format!("invented-{number}")),
        copy: CopyId(number),
        ..model.clone()
    }
}

/// Waits until a roll call has dealt with the disk's record.
async fn until_judged(cluster: &Cluster, disk: &str) -> Disk {
    let is_judged = |disk: &Disk| disk.serving || disk.waiting.is_some();
    cluster.disk_until(disk, is_judged).await
}

async fn stored_records(cluster: &Cluster) -> Vec<DiskRecord> {
    let mut records = Vec::new();
    for disk in cluster.client.disks(&Default::default()).await.unwrap() {
        let entry = cluster.registry.get(&format!("disk/{}", disk.id)).await;
        records.push(serde_json::from_slice(&entry.unwrap().unwrap().value).unwrap());
    }
    records
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_proof_of_one_disk_does_not_count_for_another() {
    patiently(async {
        let (mut cluster, own, _) = start_with_two_disks().await;
        let db = cluster.record("db").await;
        let backup = cluster.backup().await;
        cluster.kill_controllers().await;
        cluster.agent("ash").stop().await;
        cluster.agents["birch"].script(move |report| {
            let disk = db.id;
            report.copies = vec![
                CopyReport {
                    disk,
                    ..own.clone()
                },
                own.clone(),
            ];
        });
        cluster.restore(Some(&backup)).await;
        // The owner answers last, so the roll call has heard the lie.
        until_judged(&cluster, "db").await;
        cluster.agent("ash").start();
        let is_settled = async || cluster.client.locate(&name("db")).await.ok();
        assert_eq!(until(is_settled).await.record.owner, db.owner);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grant_that_a_restore_has_forgotten_does_not_win_another_disks_name() {
    patiently(async {
        let (mut cluster, own, backup) = start_with_two_disks().await;
        let db = cluster.record("db").await;
        cluster.kill_controllers().await;
        let rename = |report: &mut Report| report.copies[0].name = name("db");
        cluster.agents["birch"].script(rename);
        cluster.restore(Some(&backup)).await;
        let is_listed = |disks: &Vec<Disk>| disks.iter().any(|disk| disk.id == own.disk);
        let all = DiskFilter::default();
        until(async || cluster.client.disks(&all).await.ok().filter(is_listed)).await;
        assert_eq!(cluster.record("db").await.id, db.id);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invented_disks_are_attached_to_nobody() {
    patiently(async {
        let (mut cluster, own, _) = start_with_two_disks().await;
        let attach = Change::Attach(name("ash"), AttachMode::Exclusive);
        let attached = cluster.record("own").await.apply(&attach, 0).unwrap();
        let mut copy = invented(&own, 1);
        copy.attachments = attached.record.attachments;
        cluster.agents["birch"].script(move |report| report.copies.push(copy.clone()));
        assert!(!until_judged(&cluster, "invented-1").await.serving);
        assert_eq!(cluster.stored_record("invented-1").await.attached, []);

        // The operator can get rid of them, once their host is shut out.
        cluster.stop_until_down("birch").await;
        cluster.waive("birch").await;
        cluster.until_settled().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_can_invent_only_so_many_disks() {
    patiently(async {
        let (cluster, own, _) = start_with_two_disks().await;
        let copies = Vec::from_iter((1..=4100).map(|number| invented(&own, number)));
        cluster.agents["birch"].script(move |report| report.copies.clone_from(&copies));
        let count = async || Some(cluster.client.status().await.ok()?.disks);
        until(async || count().await.filter(|count| *count > 4000)).await;
        // The round that records this disk begins after the one that was counting has ended.
        let last = invented(&own, 5000);
        cluster.agents["beech"].script(move |report| report.copies.push(last.clone()));
        cluster.disk_until("invented-5000", |_| true).await;
        assert_eq!(until(count).await, 4002);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_path_that_no_file_can_have_is_not_stored() {
    patiently(async {
        let (mut cluster, _, backup) = start_with_two_disks().await;
        cluster.agents["birch"]
            .script(|report| report.copies[0].imported_path = Some("/x".repeat(300_000).into()));
        cluster.restore(Some(&backup)).await;
        cluster.until_served_by("own", "birch").await;
        assert!(cluster.record("own").await.origin == Origin::Zeroes);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_that_are_too_large_for_one_transaction_are_settled_apart() {
    patiently(async {
        let (mut cluster, ..) = start_with_two_disks().await;
        cluster.create("third", "ash").await;
        let records = stored_records(&cluster).await;
        cluster.kill_controllers().await;
        for mut record in records {
            record.origin = Origin::Qcow2 {
                path: "/x".repeat(300_000).into(),
            };
            let json = serde_json::to_vec(&record).unwrap();
            let put = Transaction::new().put(format!("disk/{}", record.id), json);
            let _ = cluster.registry.commit(put).await.unwrap();
        }
        cluster.start_controllers().await;
        let backup = cluster.backup().await;
        cluster.restore(Some(&backup)).await;
        cluster.until_settled().await;
    })
    .await;
}

/// Restores a backup that lacks the disk `own`. Another host invents a later disk of that name, and
/// is heard before or after the true owner.
async fn assert_forgotten_disk_keeps_its_name(is_liar_first: bool) {
    let (mut cluster, own, backup) = start_with_two_disks().await;
    let lie = CopyReport {
        disk: DiskId::max(),
        name: own.name.clone(),
        ..invented(&own, 1)
    };
    cluster.kill_controllers().await;
    let copies = cluster.agents["birch"].copies();
    cluster.agent("birch").revert(copies).await;
    cluster.agent("birch").stop().await;
    // The owner has rebooted, so its roll call stays open while this host is silent.
    cluster.agent("beech").stop().await;
    cluster.restore(Some(&backup)).await;
    // A host that has always reported an unknown disk may be from before the registry.
    let mut liar = Agent::new("oak", "o", cluster.new_client(&cluster.security));
    liar.script(move |report| report.copies = vec![lie.clone()]);
    for is_liar in [is_liar_first, !is_liar_first] {
        let id = match is_liar {
            true => DiskId::max(),
            false => own.disk,
        };
        match is_liar {
            true => liar.start(),
            false => cluster.agent("birch").start(),
        }
        if is_liar && !is_liar_first {
            // Its record is made only once the other disk of that name has been settled.
            until(async || {
                cluster
                    .client
                    .host(&name("oak"))
                    .await
                    .ok()
                    .filter(|it| it.up)
            })
            .await;
            cluster.agent("beech").start();
        }
        let is_listed = |disks: &Vec<Disk>| disks.iter().any(|disk| disk.id == id);
        let all = DiskFilter::default();
        until(async || cluster.client.disks(&all).await.ok().filter(is_listed)).await;
    }
    let named = cluster.client.disk(&own.name).await.unwrap();
    assert_eq!(named.id, own.disk);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_invented_disk_gives_up_the_name_of_a_disk_that_a_restore_has_forgotten() {
    patiently(assert_forgotten_disk_keeps_its_name(true)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_invented_disk_does_not_win_the_name_of_a_disk_that_a_restore_has_forgotten() {
    patiently(assert_forgotten_disk_keeps_its_name(false)).await;
}
