//! The events that outlive their leader.

use tidewater_api::*;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};
use crate::evacuations::of;
use crate::upgrades::PREVIOUS;

on_both_registries! {
    the_next_leader_lists_each_order_once_with_its_author_and_what_came_of_it,
    the_previous_command_line_is_given_only_kinds_that_it_can_read,
}

pub(crate) async fn past(cluster: &Cluster) -> Vec<Event> {
    cluster
        .client
        .past_events(&EventPeriod::default())
        .await
        .unwrap()
}

async fn stored(cluster: &Cluster, prefix: &str) -> String {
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

async fn the_previous_command_line_is_given_only_kinds_that_it_can_read(cluster: Cluster) {
    let cursor = cluster.client.events(None).await.unwrap().cursor;
    cluster.create("db", "ash").await;
    cluster.agents["ash"].script(|it| (it.capacity_bytes, it.free_bytes) = (1 << 30, 1 << 30));
    let events = format!("/v1/events?after={cursor}");
    for (path, kind, words) in [
        (&*events, r#""kind":"order""#, "was created"),
        ("/v1/alerts", r#""kind":"host_overcommitted""#, "add up to"),
    ] {
        let ask = async |version: u32| {
            let request = cluster.request(reqwest::Method::GET, path);
            let answer = request.header(wire::VERSION_HEADER, version).send().await;
            Some(answer.ok()?.text().await.ok()?).filter(|it| it.contains(words))
        };
        until(async || ask(PREVIOUS.0 + 1).await.filter(|it| it.contains(kind))).await;
        let old = until(async || ask(PREVIOUS.0).await).await;
        assert!(!old.contains(kind), "{old}");
    }
}
