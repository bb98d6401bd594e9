//! A compromised host may report anything, and the controller must survive that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use reqwest::Method;
use tidewater_api::agent::Report;
use tidewater_api::*;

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
