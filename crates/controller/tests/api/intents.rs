//! How intents are stored and migrated, and that changes alone drive the reconciler.

use reqwest::Method;
use serde_json::{Value, json};
use tidewater_api::agent::Report;
use tidewater_api::*;
use tidewater_registry::Transaction;

use crate::cluster::{Cluster, assert_refused, name, until};
use crate::evacuations::{evacuation_until, of};
use crate::precedence::{bring_back, empty, until_completed};
use crate::whole_vms::mend_at_once;

on_both_registries! {
    an_evacuation_and_its_return_list_no_disks,
    what_version_9_has_stored_is_migrated_midway_and_carries_on,
    a_put_exchanges_a_vms_disks_with_their_standbys_and_then_moves_those,
    an_evacuation_is_refused_if_a_disks_next_standby_has_no_host,
    each_way_of_losing_a_standby_is_noticed_without_the_sweep,
}

async fn stored(cluster: &Cluster, prefix: &str) -> Vec<Value> {
    let entries = cluster.registry.list(prefix).await.unwrap().entries;
    (entries
        .iter()
        .map(|it| serde_json::from_slice(&it.value).unwrap()))
    .collect()
}

/// Puts the intent `id` into the form of version 9, whose one entry lists the homes of all its disks and `machines`.
pub(crate) async fn store_as_version_9(cluster: &Cluster, id: &str, machines: Value) {
    let mut entry = stored(cluster, &format!("intent/{id}")).await.remove(0);
    let fields = entry.as_object_mut().unwrap();
    let wish = fields.remove("wish").unwrap();
    fields.retain(|name, _| !["producer", "bytes_seeded"].contains(&name.as_str()));
    let (put, returns) = (&wish["Put"], &wish["Return"]["of"]);
    let homes = stored(
        cluster,
        &format!("homes/{}/", returns.as_str().unwrap_or(id)),
    )
    .await;
    entry["homes"] = Value::from_iter(
        homes
            .iter()
            .flat_map(|it| it["disks"].as_object().unwrap().clone()),
    );
    entry["machine_homes"] = machines;
    entry["hosts"] = wish["Avoid"].get("hosts").cloned().unwrap_or(json!([]));
    entry["returns"] = returns.clone();
    entry["vm"] = json!(put.get("owner").map(|to| [&put["group"]["Vm"], to]));
    let mut edit = (Transaction::new()
        .put("head", "")
        .delete(format!("intent/{id}")))
    .put(format!("evacuation/{id}"), entry.to_string());
    for home in cluster
        .registry
        .list(&format!("homes/{id}/"))
        .await
        .unwrap()
        .entries
    {
        edit = edit.delete(home.key);
    }
    let _ = cluster.registry.commit(edit).await.unwrap();
}

/// The hosts of the disk's owner and of its standby.
async fn hosts_of(cluster: &Cluster, disk: &str) -> Vec<String> {
    let record = cluster.record(disk).await;
    let copies = [&record.owner]
        .into_iter()
        .chain(record.standby_locations());
    copies.map(|at| at.host.to_string()).collect()
}

async fn assert_no_missed_wakeups(cluster: &Cluster) {
    let scrape = cluster.request(Method::GET, "/metrics").send().await;
    let scrape = scrape.unwrap().text().await.unwrap();
    // Under load another controller may have been elected, and only the leader counts.
    let is_follower = scrape.contains("tidewater_controller_leader 0");
    assert!(
        is_follower || scrape.contains("tidewater_missed_wakeups 0"),
        "{scrape}"
    );
}

async fn an_evacuation_and_its_return_list_no_disks(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = empty(&cluster, "ash").await;
    until_completed(&cluster, &bring_back(&cluster, &id, false).await.id).await;
    assert_eq!(hosts_of(&cluster, "db").await, ["ash"]);
    let disk = cluster.record("db").await.id.to_string();
    let intents = stored(&cluster, "intent/").await;
    assert_eq!(intents.len(), 2);
    assert!(!json!(intents).to_string().contains(&disk));
    assert_no_missed_wakeups(&cluster).await;
}

async fn what_version_9_has_stored_is_migrated_midway_and_carries_on(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("logs", "aspen").await;
    cluster.create("mail", "beech").await;
    cluster.protect("mail", Some("aspen"), false).await;
    cluster.create_for(Some("web"), "root", "birch").await;
    cluster.client.cordon_host(&name("ash")).await.unwrap();
    let ended = empty(&cluster, "aspen").await;
    let emptied = empty(&cluster, "ash").await;
    let returning = bring_back(&cluster, &emptied, true).await;
    cluster.decline_handoffs(true);
    let request = MoveVm {
        to: Some(name("beech")),
        ..MoveVm::default()
    };
    let moving = cluster.client.move_vm("web", &request).await.unwrap().id;

    for id in [&ended, &emptied, &returning.id, &moving] {
        store_as_version_9(&cluster, id, json!({})).await;
    }
    until(async || {
        stored(&cluster, "evacuation/")
            .await
            .is_empty()
            .then_some(())
    })
    .await;
    cluster.decline_handoffs(false);
    let returning = evacuation_until(&cluster, &returning.id, |it| !it.moves.is_empty()).await;
    cluster
        .client
        .complete_move(returning.moves[0].id)
        .await
        .unwrap();
    for id in [
        moving,
        returning.id,
        bring_back(&cluster, &ended, false).await.id,
    ] {
        until_completed(&cluster, &id).await;
    }
    assert_eq!(hosts_of(&cluster, "db").await, ["ash"]);
    assert_eq!(hosts_of(&cluster, "logs").await, ["aspen"]);
    assert_eq!(hosts_of(&cluster, "mail").await, ["beech", "aspen"]);
    assert_eq!(hosts_of(&cluster, "root").await, ["beech"]);
}

async fn a_put_exchanges_a_vms_disks_with_their_standbys_and_then_moves_those(cluster: Cluster) {
    for disk in ["root", "data"] {
        cluster.create_for(Some("web"), disk, "ash").await;
        cluster.protect(disk, Some("birch"), false).await;
    }
    for (id, owner, standby, expected) in [
        ("exchange", "birch", None, ["birch", "ash"]),
        ("and-move", "ash", Some("beech"), ["ash", "beech"]),
        ("ahead", "birch", Some("ash"), ["birch", "ash"]),
    ] {
        let put = json!({
            "group": { "Vm": "web" }, "owner": owner, "standby": standby, "leaves_machine": false, "rank": 0,
        });
        let intent = json!({
            "id": id, "wish": { "Put": put }, "producer": "Operator", "state": "running", "is_preparing": false,
            "hold": false, "all_at_once": false, "give_up_seconds": 600, "started_at": jiff::Timestamp::now(),
        });
        let edit =
            (Transaction::new().put("head", "")).put(format!("intent/{id}"), intent.to_string());
        let _unconditional = cluster.registry.commit(edit).await.unwrap();
        until_completed(&cluster, id).await;
        for disk in ["root", "data"] {
            assert_eq!(hosts_of(&cluster, disk).await, expected, "{id}");
        }
    }
    assert_no_missed_wakeups(&cluster).await;
}

async fn an_evacuation_is_refused_if_a_disks_next_standby_has_no_host(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    for host in ["aspen", "beech"] {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    assert_refused(
        cluster.client.evacuate(&of("ash")).await,
        "no host can take its standby",
    );
    assert!(!cluster.host("ash").await.cordoned);
    cluster.client.uncordon_host(&name("aspen")).await.unwrap();
    empty(&cluster, "ash").await;
}

async fn each_way_of_losing_a_standby_is_noticed_without_the_sweep(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    let mut standbys = Vec::new();
    for disk in ["unreached", "failing", "silent"] {
        cluster.create(disk, "ash").await;
        cluster.protect(disk, Some("birch"), false).await;
        standbys.push(cluster.record(disk).await.standby.unwrap().location.copy);
    }
    let (unreached, failing) = (standbys[0], standbys[1]);
    let is_mended = |it: &Standby| it.host.as_str() != "birch";

    cluster.agents["ash"].script(move |report: &mut Report| {
        for standby in report
            .standbys
            .iter_mut()
            .filter(|it| standbys.contains(&it.copy))
        {
            standby.caught_up = false;
            standby.error = (standby.copy == unreached).then(|| "no route".to_owned());
        }
    });
    cluster.standby_until("unreached", is_mended).await;
    cluster.agents["birch"]
        .edit(failing, |copy| copy.error = Some("no medium".to_owned()))
        .await;
    cluster.standby_until("failing", is_mended).await;
    cluster.agent("birch").stop().await;
    cluster.standby_until("silent", is_mended).await;
    assert_no_missed_wakeups(&cluster).await;
}
