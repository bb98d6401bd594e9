//! No move hands a disk to its standby before the two have been compared.

use tidewater_api::agent::Verified;
use tidewater_api::*;

use crate::cluster::{Cluster, move_to, name, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    an_evacuation_copies_a_disk_whose_standby_differs,
    no_other_order_hands_a_disk_to_a_standby_that_differs,
    a_promotion_stays_queued_until_a_comparison_ends_under_some_leader,
    an_owners_bad_sector_does_not_hold_up_a_promotion,
    a_queued_promotion_gives_up_without_its_standby,
}

/// Has each comparison that `host` makes find a block that differs.
fn spoil_standbys_of(cluster: &Cluster, host: &str) {
    cluster.agents[host].script(|report| {
        let results = report.host_tasks.iter_mut().flat_map(|(_, result)| result);
        (results.flat_map(|it| &mut it.compared)).for_each(|it| it.bytes_different = 4096);
    });
}

fn fail_comparisons(cluster: &Cluster, why: String) {
    cluster.agents["ash"].script(move |report| {
        (report.host_tasks.iter_mut()).for_each(|(_, result)| *result = Err(why.clone()));
    });
}

async fn protected(cluster: &Cluster, disk: &str) {
    cluster.create_for(Some(disk), disk, "ash").await;
    cluster.protect(disk, Some("birch"), true).await;
}

async fn an_evacuation_copies_a_disk_whose_standby_differs(cluster: Cluster) {
    protected(&cluster, "db").await;
    spoil_standbys_of(&cluster, "ash");
    let ordered = cluster.client.evacuate(&of("ash")).await.unwrap();
    assert_eq!(ordered.moves[0].to.as_str(), "birch");
    let ended = evacuation_until(&cluster, &ordered.id, |it| it.state.is_final()).await;
    assert_eq!(ended.state, EvacuationState::Completed);
    let record = cluster.record("db").await;
    assert_ne!(record.owner.host.as_str(), "birch");
    assert!(record.differs(record.standby.as_ref().unwrap().location.copy));
    until(async || cluster.alert(AlertKind::CopyDiffers).await).await;
}

async fn no_other_order_hands_a_disk_to_a_standby_that_differs(cluster: Cluster) {
    let client = &cluster.client;
    cluster.create("returned", "ash").await;
    for host in ["aspen", "beech"] {
        client.cordon_host(&name(host)).await.unwrap();
    }
    let id = client.evacuate(&of("ash")).await.unwrap().id;
    evacuation_until(&cluster, &id, |it| it.state.is_final()).await;
    cluster.protect("returned", Some("ash"), true).await;
    spoil_standbys_of(&cluster, "birch");
    let request = ReturnEvacuation { hold: false };
    let id = client.return_evacuation(&id, &request).await.unwrap().id;
    let differs = |it: &Evacuation| it.blocked.iter().any(|it| it.reason.contains("differs"));
    let shown = evacuation_until(&cluster, &id, |it| differs(it) || it.state.is_final()).await;
    assert_eq!(shown.state, EvacuationState::Running);
    assert_eq!(
        cluster.record("returned").await.owner.host.as_str(),
        "birch"
    );

    spoil_standbys_of(&cluster, "ash");
    protected(&cluster, "web").await;
    let request = MoveVm {
        to: Some(name("birch")),
        ..MoveVm::default()
    };
    let id = client.move_vm("web", &request).await.unwrap().id;
    let ended = evacuation_until(&cluster, &id, |it| it.state.is_final()).await;
    assert!(ended.error.unwrap().contains("differ"));

    protected(&cluster, "db").await;
    let id = client.start_move(&move_to("db", "birch")).await.unwrap().id;
    let ended = until(async || {
        client
            .show_move(id)
            .await
            .ok()
            .filter(|it| it.state.is_final())
    })
    .await;
    assert!(ended.error.unwrap().contains("differ"));
}

async fn a_promotion_stays_queued_until_a_comparison_ends_under_some_leader(mut cluster: Cluster) {
    protected(&cluster, "db").await;
    fail_comparisons(&cluster, "the copy is out of reach".to_owned());
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    for is_first_leader in [true, false] {
        let is_over = |it: &Evacuation| !it.blocked.is_empty() || it.state.is_final();
        let shown = evacuation_until(&cluster, &id, is_over).await;
        assert_eq!(shown.moves[0].state, MoveState::Queued);
        assert!(shown.blocked[0].reason.contains("out of reach"));
        if is_first_leader {
            cluster.replace_leader().await;
        }
    }
    cluster.agent("ash").script(|_| {});
    evacuation_until(&cluster, &id, |it| it.state == EvacuationState::Completed).await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "birch");
}

async fn an_owners_bad_sector_does_not_hold_up_a_promotion(cluster: Cluster) {
    protected(&cluster, "db").await;
    let why = format!("it cannot read 4096 bytes; {}", Verified::ONLY_UNREADABLE);
    fail_comparisons(&cluster, why);
    assert_eq!(cluster.relocate("db", "birch").await.error, None);
}

async fn a_queued_promotion_gives_up_without_its_standby(cluster: Cluster) {
    protected(&cluster, "db").await;
    cluster.agents["ash"].script(|report| {
        report.host_tasks.clear();
        for standby in &mut report.standbys {
            (standby.caught_up, standby.error) = (false, Some("no route".to_owned()));
        }
    });
    let request = StartMove {
        give_up_seconds: Some(1),
        ..move_to("db", "birch")
    };
    let job = cluster.client.start_move(&request).await.unwrap();
    assert_eq!(job.state, MoveState::Queued);
    let failed = cluster.move_until(job.id, MoveState::Failed).await;
    assert!(failed.error.unwrap().contains("without contact"));
}
