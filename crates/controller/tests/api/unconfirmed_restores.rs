//! Tests of a restore that only a host reports. Until an operator confirms it, that host's claim to
//! another host's disk is neither believed nor overruled.

use tidewater_api::*;
use tidewater_ownership::{CopyId, CopyLocation, Epoch};

use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_stranger_gets_the_disk_of_a_closed_owner_only_on_an_operators_word,
    an_owner_is_not_forced_to_start_while_another_host_claims_a_later_epoch,
    a_rejected_claim_allows_a_forced_start_and_its_copy_is_left_alone,
}

async fn a_stranger_gets_the_disk_of_a_closed_owner_only_on_an_operators_word(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let record = cluster.record("db").await;
    let status = cluster.client.status().await.unwrap();
    cluster.agents["ash"].script(|report| report.copies[0].state = agent::CopyState::Closed);
    let mut claimed = cluster.agents["ash"].state.lock().copies[&record.owner.copy].clone();
    claimed.copy = CopyId(1);
    claimed.epochs.won = Epoch(9);
    let seen = agent::RegistryMark {
        generation: status.generation,
        revision: u64::MAX,
    };
    cluster.agents["birch"].script(move |report| {
        report.seen = seen;
        report.copies = vec![claimed.clone()];
    });

    let is_dispute = |alert: &Alert| alert.message.contains("birch claims db");
    until(async || {
        cluster
            .alert(AlertKind::RegistryFrozen)
            .await
            .filter(is_dispute)
    })
    .await;
    let waiting = [name("ash"), name("birch")];
    until(async || {
        cluster
            .client
            .status()
            .await
            .ok()
            .filter(|status| status.awaited_hosts == waiting)
    })
    .await;
    assert_eq!(cluster.record("db").await, record);

    cluster.client.new_generation().await.unwrap();
    cluster
        .disk_until("db", |disk| disk.owner.as_str() == "birch")
        .await;
}

/// The copy with which `birch` claims `db`.
const CLAIMED_COPY: CopyId = CopyId(1);

/// Loses the registry, and has the record of `db` rebuilt from `ash`, which waits for a standby that
/// `beech` no longer has. `birch` then returns with a later epoch, which nobody can confirm.
async fn return_with_a_claim_while_the_owner_waits(cluster: &mut Cluster) {
    cluster.create("db", "ash").await;
    let owner = cluster.record("db").await.owner.copy;
    let mut claimed = cluster.agents["ash"].state.lock().copies[&owner].clone();
    claimed.copy = CLAIMED_COPY;
    claimed.epochs.won = Epoch(9);
    cluster.agent("birch").stop().await;
    cluster.agents["ash"].script(|report| {
        report.copies[0].state = agent::CopyState::Closed;
        report.copies[0].is_claiming = true;
        report.copies[0].possible_owners = vec![CopyLocation {
            host: name("beech"),
            copy: CopyId(2),
        }];
    });
    cluster.restore(None).await;
    until(async || cluster.client.disk(&name("db")).await.ok()?.waiting).await;

    let birch = cluster.agent("birch");
    birch.state.lock().copies.insert(CLAIMED_COPY, claimed);
    birch.start();
    let is_dispute = |alert: &Alert| alert.message.contains("birch claims db");
    until(async || {
        cluster
            .alert(AlertKind::RegistryFrozen)
            .await
            .filter(is_dispute)
    })
    .await;
}

async fn an_owner_is_not_forced_to_start_while_another_host_claims_a_later_epoch(
    mut cluster: Cluster,
) {
    return_with_a_claim_while_the_owner_waits(&mut cluster).await;
    for saying in [
        "birch",
        "epoch 9",
        "registry new-generation",
        "host remove birch",
    ] {
        assert_refused(cluster.client.force_start_disk(&name("db")).await, saying);
    }

    cluster.client.new_generation().await.unwrap();
    cluster
        .disk_until("db", |disk| disk.owner.as_str() == "birch")
        .await;
}

async fn a_rejected_claim_allows_a_forced_start_and_its_copy_is_left_alone(mut cluster: Cluster) {
    return_with_a_claim_while_the_owner_waits(&mut cluster).await;
    cluster.agent("birch").stop().await;
    until(async || cluster.alert(AlertKind::HostDown).await).await;
    assert_refused(cluster.client.force_start_disk(&name("db")).await, "birch");

    cluster.client.remove_host(&name("birch")).await.unwrap();
    cluster.agents["ash"].script(|report| {
        report.copies[0].is_claiming = true;
    });
    until(async || cluster.client.disk(&name("db")).await.ok()?.waiting).await;
    cluster.client.force_start_disk(&name("db")).await.unwrap();

    cluster.agent("birch").start();
    let alert = until(async || cluster.alert(AlertKind::CopyUnknown).await).await;
    assert!(
        alert.message.contains("birch has a copy of db"),
        "{alert:?}"
    );
    let record = cluster.record("db").await;
    assert_eq!(record.owner.host.as_str(), "ash");
    assert_eq!(record.role(CLAIMED_COPY), None, "the copy is not discarded");
}
