//! Only the order that made a move steers it. The planner's tests have the whole table of precedence.

use tidewater_api::*;
use tidewater_ownership::MoveId;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    an_evacuation_waits_for_the_hold_of_a_return_and_names_it,
    the_queued_move_of_a_paused_return_gives_way_to_every_order_and_is_queued_again,
    a_failover_withdraws_an_evacuations_move_and_spares_no_disk,
    a_disk_that_was_evacuated_twice_ends_where_it_began_whichever_return_goes_first,
    a_cancellation_that_is_only_stored_leaves_the_standby_where_it_is,
    a_prepared_standby_gives_way_to_its_disk_and_is_prepared_elsewhere,
}

/// Empties `host`, and returns the evacuation's id.
pub(crate) async fn empty(cluster: &Cluster, host: &str) -> String {
    let id = cluster.client.evacuate(&of(host)).await.unwrap().id;
    until_completed(cluster, &id).await;
    id
}

pub(crate) async fn until_completed(cluster: &Cluster, id: &str) {
    let ended = evacuation_until(cluster, id, |it| it.state.is_final()).await;
    assert_eq!(ended.state, EvacuationState::Completed, "{ended:?}");
}

pub(crate) async fn bring_back(cluster: &Cluster, id: &str, hold: bool) -> Evacuation {
    let request = ReturnEvacuation { hold };
    (cluster.client.return_evacuation(id, &request).await).unwrap()
}

async fn owner(cluster: &Cluster) -> String {
    cluster.record("db").await.owner.host.to_string()
}

async fn an_evacuation_waits_for_the_hold_of_a_return_and_names_it(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = empty(&cluster, "ash").await;
    let held = bring_back(&cluster, &id, true).await.moves[0].id;
    cluster.move_until(held, MoveState::Ready).await;

    let order = of(&owner(&cluster).await);
    let dry_run = StartEvacuation {
        dry_run: true,
        ..order.clone()
    };
    let mut id = String::new();
    for order in [dry_run, order] {
        let shown = cluster.client.evacuate(&order).await.unwrap();
        assert_eq!((shown.moves.len(), shown.other_moves[0].id), (0, held));
        assert!(
            shown.blocked[0]
                .reason
                .contains(&format!("move complete {held}"))
        );
        id = shown.id;
    }
    assert!(cluster.client.show_move(held).await.unwrap().held);
    assert_refused(
        cluster.client.start_move(&move_to("db", "ash")).await,
        "under way",
    );
    cluster.client.complete_move(held).await.unwrap();
    until_completed(&cluster, &id).await;
    assert_eq!(owner(&cluster).await, "ash");
}

/// Waits until the disk has a queued move of the order `id`.
async fn until_queued_by(cluster: &Cluster, id: &str) -> MoveId {
    let job = until(async || {
        (cluster.record("db").await.moving).filter(|it| it.evacuation.as_deref() == Some(id))
    });
    let job = job.await;
    assert!(!job.admitted);
    job.id
}

async fn the_queued_move_of_a_paused_return_gives_way_to_every_order_and_is_queued_again(
    mut cluster: Cluster,
) {
    cluster.create_for(Some("web"), "db", "ash").await;
    let id = empty(&cluster, "ash").await;
    cluster.stop_until_down("ash").await;
    let paused = bring_back(&cluster, &id, false).await.id;
    cluster.client.pause_evacuation(&paused).await.unwrap();
    cluster.agent("ash").start();
    let client = &cluster.client;
    for rival in ["preparation", "move", "vm move", "evacuation"] {
        let queued = until_queued_by(&cluster, &paused).await;
        let from = owner(&cluster).await;
        let to = if from == "birch" { "beech" } else { "birch" };
        match rival {
            "preparation" => {
                let order = StartEvacuation {
                    prepare: true,
                    ..of(&from)
                };
                let id = client.evacuate(&order).await.unwrap().id;
                let is_prepared = |it: &Evacuation| it.state == EvacuationState::Prepared;
                assert!(evacuation_until(&cluster, &id, is_prepared).await.moves[0].background);
                client.cancel_evacuation(&id).await.unwrap();
            }
            "move" => drop(cluster.relocate("db", to).await),
            "vm move" => {
                let request = MoveVm {
                    to: Some(name(to)),
                    ..MoveVm::default()
                };
                until_completed(&cluster, &client.move_vm("web", &request).await.unwrap().id).await;
            }
            _ => {
                client.cordon_host(&name("ash")).await.unwrap();
                empty(&cluster, &from).await;
                client.uncordon_host(&name("ash")).await.unwrap();
            }
        }
        let withdrawn = client.show_move(queued).await.unwrap();
        assert!(
            withdrawn.error.unwrap().contains("took its place"),
            "{rival}"
        );
    }
    client.resume_evacuation(&paused).await.unwrap();
    until_completed(&cluster, &paused).await;
    assert_eq!(owner(&cluster).await, "ash");
}

async fn a_failover_withdraws_an_evacuations_move_and_spares_no_disk(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    cluster.decline_handoffs(true);
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    cluster.client.start_failover(&name("ash")).await.unwrap();
    let promotion = until(async || {
        cluster
            .record("db")
            .await
            .moving
            .filter(|it| it.may_fail_over)
    });
    cluster.client.abort_move(promotion.await.id).await.unwrap();
    cluster.decline_handoffs(false);
    until_completed(&cluster, &id).await;
}

async fn a_disk_that_was_evacuated_twice_ends_where_it_began_whichever_return_goes_first(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let first = empty(&cluster, "ash").await;
    let between = owner(&cluster).await;
    let second = empty(&cluster, &between).await;
    cluster.stop_until_down(&between).await;
    let waiting = bring_back(&cluster, &second, false).await.id;
    until_completed(&cluster, &bring_back(&cluster, &first, false).await.id).await;
    cluster.agent(&between).start();
    until_completed(&cluster, &waiting).await;
    assert_eq!(owner(&cluster).await, "ash");
}

/// Whatever the request does after it has stored the cancellation may conflict, or die with its controller.
async fn a_cancellation_that_is_only_stored_leaves_the_standby_where_it_is(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agents["ash"].script(|report| {
        (report.standbys.iter_mut()).for_each(|standby| standby.caught_up = false)
    });
    let id = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    cluster
        .standby_until("db", |it| it.moving_to.is_some())
        .await;

    let key = format!("intent/{id}");
    let stored = cluster.registry.get(&key).await.unwrap().unwrap();
    let mut entry: serde_json::Value = serde_json::from_slice(&stored.value).unwrap();
    entry["state"] = "cancelled".into();
    let edit = tidewater_registry::Transaction::new().put("head", "");
    let _unconditional = (cluster
        .registry
        .commit(edit.put(key, entry.to_string()))
        .await)
        .unwrap();
    let standby = cluster
        .standby_until("db", |it| it.moving_to.is_none())
        .await;
    assert_eq!(standby.host.as_str(), "birch");
}

async fn a_prepared_standby_gives_way_to_its_disk_and_is_prepared_elsewhere(cluster: Cluster) {
    cluster.create_for(Some("web"), "db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let order = StartEvacuation {
        prepare: true,
        ..of("birch")
    };
    cluster.client.evacuate(&order).await.unwrap();
    let prepared = async || {
        let standby = cluster.standby_until("db", |it| it.moving_to.is_some());
        standby.await.moving_to
    };
    let request = MoveVm {
        to: prepared().await,
        ..MoveVm::default()
    };
    let id = cluster.client.move_vm("web", &request).await.unwrap().id;
    until_completed(&cluster, &id).await;
    assert_eq!(Some(cluster.record("db").await.owner.host), request.to);
    assert_ne!(prepared().await, request.to);
}
