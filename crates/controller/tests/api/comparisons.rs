//! No move hands a disk to its standby before the two have been compared.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidewater_api::agent::Verified;
use tidewater_api::*;
use tidewater_ownership::HostName;

use crate::cluster::{Cluster, move_to, name, until};
use crate::evacuations::{evacuation_until, of};
use crate::rollouts::{host_in, start};

on_both_registries! {
    an_evacuation_copies_a_disk_whose_standby_differs,
    no_other_order_hands_a_disk_to_a_standby_that_differs,
    a_promotion_stays_queued_until_a_comparison_ends_under_some_leader,
    an_owners_bad_sector_does_not_hold_up_a_promotion,
    a_queued_promotion_gives_up_without_its_standby,
    a_rollout_audits_the_next_hosts_standbys_ahead,
    an_audit_made_ahead_does_not_outlast_a_restart_of_its_standby,
    an_audit_made_ahead_admits_no_other_orders_move,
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

/// Has a rollout hold one of ash and aspen, and audit the standby of the other's disk. Every later audit fails. Returns
/// the rollout, the host that it holds and that disk, which has the name of its owner.
async fn audit_ahead(cluster: &Cluster) -> (String, HostName, &'static str) {
    let (hosts, is_failing) = (["ash", "aspen"], Arc::new(AtomicBool::new(false)));
    let passed = hosts.map(|_| Arc::new(AtomicBool::new(false)));
    for (host, passed) in hosts.into_iter().zip(passed.clone()) {
        cluster.create(host, host).await;
        cluster.protect(host, Some("birch"), true).await;
        let is_failing = Arc::clone(&is_failing);
        cluster.agents[host].script(move |report| {
            for (_, result) in &mut report.host_tasks {
                match is_failing.load(SeqCst) {
                    true => *result = Err("it is audited again".to_owned()),
                    false => passed.store(true, SeqCst),
                }
            }
        });
    }
    let options = RolloutOptions {
        keep_standbys: true,
        max_out: 1,
        canary: 0,
        expect_reboot: false,
        patch_seconds: Some(60.0),
        ..RolloutOptions::default()
    };
    let id = start(cluster, &hosts, options).await;
    let first = host_in(cluster, &id, RolloutHostState::Ready).await.name;
    let next = usize::from(first.as_str() == hosts[0]);
    let has_no_task = || (cluster.agents[hosts[next]].state.lock().orders.host_tasks).is_empty();
    until(async || (passed[next].load(SeqCst) && has_no_task()).then_some(())).await;
    is_failing.store(true, SeqCst);
    (id, first, hosts[next])
}

async fn finish(cluster: &Cluster, id: &str, host: &HostName) {
    let take = TakeHost {
        worker: "test".into(),
        from: None,
    };
    cluster.client.take_host(id, host, &take).await.unwrap();
    let finish = FinishHost::default();
    cluster.client.finish_host(id, host, &finish).await.unwrap();
}

/// Waits until `host` has been asked for another audit, and has kept its disk.
async fn expect_another_audit(cluster: &Cluster, host: &str) {
    let is_asked = || !(cluster.agents[host].state.lock().orders.host_tasks).is_empty();
    let is_queued = async || cluster.record(host).await.queued_promotion().is_some();
    until(async || (is_queued().await && is_asked()).then_some(())).await;
    assert_eq!(cluster.record(host).await.owner.host.as_str(), host);
}

async fn a_rollout_audits_the_next_hosts_standbys_ahead(cluster: Cluster) {
    let (id, first, next) = audit_ahead(&cluster).await;
    finish(&cluster, &id, &first).await;
    (cluster.disk_until(next, |it| it.owner.as_str() == "birch")).await;
}

async fn an_audit_made_ahead_does_not_outlast_a_restart_of_its_standby(cluster: Cluster) {
    let (id, first, next) = audit_ahead(&cluster).await;
    let standby = cluster.record(next).await.standby.unwrap().location.copy;
    (cluster.agents["birch"].edit(standby, |it| it.open_id += 1)).await;
    let is_asked = || !(cluster.agents[next].state.lock().orders.host_tasks).is_empty();
    until(async || is_asked().then_some(())).await;
    finish(&cluster, &id, &first).await;
    expect_another_audit(&cluster, next).await;
}

async fn an_audit_made_ahead_admits_no_other_orders_move(cluster: Cluster) {
    let (_, _, next) = audit_ahead(&cluster).await;
    (cluster.client.start_move(&move_to(next, "birch")).await).unwrap();
    expect_another_audit(&cluster, next).await;
}
