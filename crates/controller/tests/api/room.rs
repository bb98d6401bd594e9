//! No two orders are given the same room, and an estimate counts only what is sent.

use tidewater_api::*;

use crate::agent::ALLOCATED_BYTES;
use crate::cluster::{Cluster, Kind, move_to, patiently, until};
use crate::evacuations;

/// Leaves birch with room for one more copy. Nothing of a move ever arrives there.
async fn shrink_birch(cluster: &mut Cluster) {
    const BYTES: u64 = ALLOCATED_BYTES / 4 * 7;
    cluster.agent("birch").script(|report| {
        (report.capacity_bytes, report.free_bytes) = (BYTES, BYTES);
        report.copies.retain(|copy| copy.point_taken_at.is_some());
    });
    until(async || (cluster.host("birch").await.free_bytes == BYTES).then_some(())).await;
}

fn held_move(disk: &str) -> StartMove {
    StartMove {
        hold: true,
        ..move_to(disk, "birch")
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_moves_that_are_ordered_at_once_only_those_that_fit_are_accepted() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Etcd).await;
        let moves = ["a", "b", "c", "d"].map(held_move);
        for request in &moves {
            cluster.create(request.disk.as_str(), "ash").await;
        }
        shrink_birch(&mut cluster).await;
        let orders = moves.iter().map(|it| cluster.client.start_move(it));
        let answers = futures_util::future::join_all(orders).await;
        assert_eq!(answers.iter().flatten().count(), 1, "{answers:?}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plan_counts_the_data_of_a_thick_disk_and_not_its_space() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.agent("ash").script(|report| {
            (report.copies.iter_mut()).for_each(|copy| copy.data_bytes = Some(1 << 20));
        });
        cluster.create("db", "ash").await;
        let request = StartEvacuation {
            dry_run: true,
            ..evacuations::of("ash")
        };
        let plan = cluster.client.evacuate(&request).await.unwrap();
        assert_eq!(plan.bytes_remaining, 1 << 20);
    })
    .await;
}
