//! The events that outlive their leader.

use tidewater_api::*;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};
use crate::evacuations::of;

on_both_registries! {
    the_next_leader_lists_each_order_once_with_its_author_and_what_came_of_it,
}

pub(crate) async fn past(cluster: &Cluster) -> Vec<Event> {
    cluster
        .client
        .past_events(&EventPeriod::default())
        .await
        .unwrap()
}

pub(crate) async fn stored(cluster: &Cluster, prefix: &str) -> String {
    let entries = cluster.registry.list(prefix).await.unwrap().entries;
    entries
        .iter()
        .map(|it| String::from_utf8_lossy(&it.value))
        .collect()
}

async fn the_next_leader_lists_each_order_once_with_its_author_and_what_came_of_it(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    until(async || {
        stored(&cluster, "events/")
            .await
            .contains("was created")
            .then_some(())
    })
    .await;
    let dry_run = StartEvacuation {
        dry_run: true,
        ..of("ash")
    };
    cluster.client.evacuate(&dry_run).await.unwrap();
    assert_refused(
        cluster.client.start_move(&move_to("db", "ash")).await,
        "already",
    );
    let id = cluster.relocate("db", "birch").await.id;
    cluster.client.cordon_host(&name("ash")).await.unwrap();
    cluster.replace_leader().await;

    let disk = cluster.record("db").await.id;
    let mut events = past(&cluster).await;
    events.retain(|it| !matches!(it.kind, EventKind::Host | EventKind::Alert));
    assert_eq!(
        Vec::from_iter(events.iter().map(|it| &*it.message)),
        [
            &format!(
                r#"POST /v1/disks {{"host":"ash","name":"db","size_bytes":2199023255552}}, as {disk}"#
            ),
            "disk db was created (ash)",
            &format!(r#"POST /v1/moves {{"disk":"db","to":"birch"}}, as {id}"#),
            "the move of db from ash to birch is completed",
            "POST /v1/hosts/ash/cordon",
        ]
    );
    let cordon = &events[4];
    let author: std::net::IpAddr = cordon.by.as_ref().unwrap().parse().unwrap();
    assert!(author.is_loopback() && cordon.host == Some(name("ash")));
    let since = Some(cordon.at);
    let later = cluster.client.past_events(&EventPeriod { since }).await;
    assert_eq!(later.unwrap()[0], *cordon);
}
