//! Labels, and VMs that are kept apart, on every path that places something.

use futures_util::future::join_all;
use tidewater_api::*;

use crate::cluster::{Cluster, assert_refused, move_to, name, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    every_request_that_names_a_host_keeps_the_rules,
    a_disk_joins_no_vm_whose_rules_its_owner_or_standby_would_break,
    members_that_are_sent_to_one_host_at_once_do_not_both_go,
    an_evacuation_parts_members_and_hands_none_to_a_standby_beside_another,
    an_evacuation_that_would_break_a_rule_is_refused_with_that_rule,
    a_failover_breaks_a_rule_and_raises_an_alert_until_the_vm_is_moved,
    labels_outlive_a_new_registration_and_rules_end_with_their_vm,
    an_evacuation_uses_only_the_listed_hosts_whatever_was_prepared,
    a_standby_goes_to_the_hosts_that_its_own_evacuation_lists,
    a_list_that_has_only_the_standbys_host_is_refused_with_that_cause,
    a_return_that_a_rule_holds_up_says_so_and_goes_on_once_it_may,
}

fn labels(key: &str, value: &str) -> Labels {
    [(key.to_owned(), value.to_owned())].into()
}

async fn label(cluster: &Cluster, host: &str, zone: &str) -> Result<Host, ClientError> {
    let labels = labels("zone", zone);
    cluster
        .client
        .set_labels(&name(host), &SetLabels { labels })
        .await
}

async fn require(cluster: &Cluster, vm: &str, zone: &str) -> Result<Vm, ClientError> {
    let request = SetRules {
        require: labels("zone", zone),
        ..SetRules::default()
    };
    cluster.client.set_rules(vm, &request).await
}

/// Makes a VM of the group `db` with one disk of its own name.
pub(crate) async fn member(
    cluster: &Cluster,
    vm: &str,
    host: &str,
    scope: Option<ApartScope>,
) -> Vm {
    cluster.create_for(Some(vm), vm, host).await;
    let request = SetRules {
        apart: Some("db".to_owned()),
        scope,
        ..SetRules::default()
    };
    cluster.client.set_rules(vm, &request).await.unwrap()
}

async fn owner(cluster: &Cluster, disk: &str) -> String {
    cluster.record(disk).await.owner.host.to_string()
}

async fn complete(cluster: &Cluster, ordered: Result<Evacuation, ClientError>) {
    let is_done = |it: &Evacuation| it.state == EvacuationState::Completed;
    evacuation_until(cluster, &ordered.unwrap().id, is_done).await;
}

async fn every_request_that_names_a_host_keeps_the_rules(cluster: Cluster) {
    let client = &cluster.client;
    member(&cluster, "one", "ash", None).await;
    member(&cluster, "two", "birch", None).await;
    for host in ["ash", "birch", "beech"] {
        label(&cluster, host, "eu").await.unwrap();
    }
    require(&cluster, "one", "eu").await.unwrap();
    for (host, cause) in [("birch", "two of the group db"), ("aspen", "zone=eu")] {
        let to = Some(name(host));
        assert_refused(client.start_move(&move_to("one", host)).await, cause);
        let request = MoveVm {
            to: to.clone(),
            ..MoveVm::default()
        };
        assert_refused(client.move_vm("one", &request).await, cause);
        for from in [None, Some(name("two"))] {
            let request = CreateDisk {
                snapshot: None,
                provisioning: Default::default(),
                name: name("new"),
                size_bytes: Some(2 << 40),
                host: to.clone(),
                vm: Some("one".to_owned()),
                from,
            };
            assert_refused(client.create_disk(&request).await, cause);
        }
        let import = serde_json::json!({"name": "new", "path": "/a", "host": host, "vm": "one"});
        let import = serde_json::from_value(import).unwrap();
        assert_refused(client.import_disk(&import).await, cause);
    }
    let standby = AddStandby {
        to: Some(name("aspen")),
        sync: false,
    };
    assert_refused(client.add_standby(&name("one"), &standby).await, "zone=eu");
    assert_refused(client.protect_vm("one", &standby).await, "zone=eu");
    cluster.relocate("one", "beech").await;
}

async fn members_that_are_sent_to_one_host_at_once_do_not_both_go(cluster: Cluster) {
    let vms = [("one", "ash"), ("two", "aspen"), ("three", "birch")];
    for (vm, host) in vms {
        member(&cluster, vm, host, None).await;
    }
    let requests = vms.map(|(vm, _)| StartMove {
        hold: true,
        ..move_to(vm, "beech")
    });
    let answers = join_all(requests.iter().map(|it| cluster.client.start_move(it))).await;
    assert_eq!(answers.iter().flatten().count(), 1, "{answers:?}");
}

async fn an_evacuation_parts_members_and_hands_none_to_a_standby_beside_another(cluster: Cluster) {
    for (vm, host) in [("one", "ash"), ("two", "ash"), ("three", "birch")] {
        member(&cluster, vm, host, None).await;
    }
    cluster.protect("one", Some("birch"), false).await;
    complete(&cluster, cluster.client.evacuate(&of("ash")).await).await;
    let mut owners = [owner(&cluster, "one").await, owner(&cluster, "two").await];
    owners.sort();
    assert_eq!(owners, ["aspen", "beech"]);
}

async fn an_evacuation_that_would_break_a_rule_is_refused_with_that_rule(cluster: Cluster) {
    let client = &cluster.client;
    member(&cluster, "one", "ash", Some(ApartScope::Rack)).await;
    member(&cluster, "two", "birch", None).await;
    client.cordon_host(&name("aspen")).await.unwrap();
    let cause = "in the rack where two of the group db is";
    let dry_run = StartEvacuation {
        dry_run: true,
        ..of("ash")
    };
    let blocked = client.evacuate(&dry_run).await.unwrap().blocked;
    assert!(blocked[0].reason.contains(cause), "{blocked:?}");
    for prepare in [false, true] {
        assert_refused(
            client
                .evacuate(&StartEvacuation {
                    prepare,
                    ..of("ash")
                })
                .await,
            cause,
        );
    }
}

async fn a_failover_breaks_a_rule_and_raises_an_alert_until_the_vm_is_moved(mut cluster: Cluster) {
    member(&cluster, "one", "ash", None).await;
    member(&cluster, "two", "birch", None).await;
    cluster.protect("one", Some("birch"), true).await;
    cluster.standby_until("one", |it| it.can_promote).await;
    assert_eq!(cluster.alert(AlertKind::RuleBroken).await, None);
    cluster.stop_until_down("ash").await;
    let client = &cluster.client;
    client.promote_standby(&name("one")).await.unwrap();
    let alert = cluster.alert(AlertKind::RuleBroken).await.unwrap();
    assert_eq!(
        Some(alert.message),
        client.vm("one").await.unwrap().broken_rule
    );
    complete(&cluster, client.move_vm("two", &MoveVm::default()).await).await;
    assert_eq!(cluster.alert(AlertKind::RuleBroken).await, None);
}

async fn labels_outlive_a_new_registration_and_rules_end_with_their_vm(mut cluster: Cluster) {
    label(&cluster, "beech", "eu").await.unwrap();

    cluster
        .agent("beech")
        .script(|it| it.registration.uplink_bytes_per_second = Some(77_000_000));
    let uplink = async || cluster.host("beech").await.uplink_bytes_per_second;
    until(async || uplink().await.filter(|it| *it == 77_000_000)).await;
    member(&cluster, "one", "ash", Some(ApartScope::Rack)).await;
    assert!(
        require(&cluster, "one", "eu")
            .await
            .unwrap()
            .broken_rule
            .is_some()
    );
    assert_eq!(
        cluster.protect("one", None, false).await.host,
        name("beech")
    );
    assert!(
        label(&cluster, "beech", "")
            .await
            .unwrap()
            .labels
            .is_empty()
    );

    cluster
        .client
        .set_vm(&name("one"), &SetVm { vm: None })
        .await
        .unwrap();
    let again = member(&cluster, "one-again", "ash", None).await;
    assert_eq!(again.apart.unwrap().scope, ApartScope::Host);
    cluster.create_for(Some("one"), "new", "ash").await;
    let vm = cluster.client.vm("one").await.unwrap();
    assert_eq!((vm.apart, vm.require), (None, Labels::new()));
}

async fn an_evacuation_uses_only_the_listed_hosts_whatever_was_prepared(cluster: Cluster) {
    let client = &cluster.client;
    let to = |host, prepare| StartEvacuation {
        to: vec![name(host)],
        prepare,
        ..of("ash")
    };
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.create("guarded", "birch").await;
    cluster.protect("guarded", Some("ash"), false).await;
    assert_refused(client.evacuate(&to("ash", false)).await, "out of --to");
    assert_refused(client.evacuate(&to("oak", false)).await, "no host oak");
    let id = client.evacuate(&to("beech", true)).await.unwrap().id;
    evacuation_until(&cluster, &id, |it| !it.moves.is_empty()).await;
    assert_refused(
        client.evacuate(&to("aspen", true)).await,
        "other destinations",
    );

    client.cordon_host(&name("aspen")).await.unwrap();
    complete(&cluster, client.evacuate(&to("aspen", false)).await).await;
    assert_eq!(owner(&cluster, "db").await, "aspen");
    let standby = cluster.record("guarded").await.standby.unwrap();
    assert_eq!(standby.location.host, name("aspen"));
}

async fn a_standby_goes_to_the_hosts_that_its_own_evacuation_lists(cluster: Cluster) {
    let client = &cluster.client;
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let of_owner = StartEvacuation {
        to: vec![name("beech")],
        prepare: true,
        ..of("ash")
    };
    client.evacuate(&of_owner).await.unwrap();
    let of_standby = StartEvacuation {
        to: vec![name("aspen")],
        ..of("birch")
    };
    complete(&cluster, client.evacuate(&of_standby).await).await;
    let standby = cluster.record("db").await.standby.unwrap();
    assert_eq!(standby.location.host, name("aspen"));
}

async fn a_list_that_has_only_the_standbys_host_is_refused_with_that_cause(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let request = StartEvacuation {
        to: vec![name("birch")],
        ..of("ash")
    };
    assert_refused(cluster.client.evacuate(&request).await, "1 hold a copy");
}

async fn a_return_that_a_rule_holds_up_says_so_and_goes_on_once_it_may(cluster: Cluster) {
    let client = &cluster.client;
    cluster.create_for(Some("one"), "one", "ash").await;
    let away = client.evacuate(&of("ash")).await.unwrap();
    complete(&cluster, Ok(away.clone())).await;
    require(&cluster, "one", "eu").await.unwrap();
    let back = client
        .return_evacuation(&away.id, &ReturnEvacuation::default())
        .await
        .unwrap();
    let says_why = |it: &Evacuation| it.blocked.iter().any(|it| it.reason.contains("zone=eu"));
    evacuation_until(&cluster, &back.id, says_why).await;
    label(&cluster, "ash", "eu").await.unwrap();
    complete(&cluster, Ok(back)).await;
    assert_eq!(owner(&cluster, "one").await, "ash");
}

async fn a_disk_joins_no_vm_whose_rules_its_owner_or_standby_would_break(cluster: Cluster) {
    label(&cluster, "ash", "east").await.unwrap();
    cluster.create_for(Some("web"), "root", "ash").await;
    require(&cluster, "web", "east").await.unwrap();
    cluster.create("a", "birch").await;
    cluster.create("b", "ash").await;
    cluster.protect("b", Some("birch"), false).await;
    let join = async |disk| {
        cluster
            .client
            .set_vm(
                &name(disk),
                &SetVm {
                    vm: Some("web".into()),
                },
            )
            .await
    };
    assert_refused(join("a").await, "may not go to birch");
    assert_refused(join("b").await, "may not go to birch");
    label(&cluster, "birch", "east").await.unwrap();
    join("a").await.unwrap();
    join("b").await.unwrap();
}
