//! Tests of a host that says that it owns a disk, although the registry names another owner.

use tidewater_api::*;
use tidewater_ownership::{CopyId, DiskRecord, Epoch};

use crate::agent::claim;
use crate::cluster::{Cluster, name, until};

on_both_registries! {
    a_stranger_that_tells_of_a_rollback_does_not_get_the_disk_of_a_closed_owner,
    a_copy_that_no_record_knows_is_kept_and_gives_its_host_no_access,
    a_second_winner_of_an_epoch_is_kept_though_nobody_tells_of_the_rollback,
    a_claim_with_the_registrys_proof_takes_the_disk_from_a_reverted_owner,
    a_claim_without_proof_takes_the_disk_only_on_an_operators_word,
    a_claim_that_an_operator_rejects_leaves_its_copy_kept,
    no_epoch_is_won_under_a_provisional_record,
}

/// The copy with which `birch` falsely claims `db`.
const FALSE_COPY: CopyId = CopyId(1);

/// Gives `birch` a copy that says what the owner of `record` says, but with the epoch `won`.
fn imitate_owner(cluster: &Cluster, record: &DiskRecord, won: Epoch) {
    let mut copy = cluster.agents["ash"].copies()[&record.owner.copy].clone();
    copy.copy = FALSE_COPY;
    copy.epochs.won = won;
    let mut birch = cluster.agents["birch"].state.lock();
    birch.copies.insert(FALSE_COPY, copy);
}

/// Waits for the alert about a kept copy on `host`, and checks that the record keeps `copy`.
async fn until_kept(cluster: &Cluster, host: &str, copy: CopyId) -> DiskRecord {
    let alert = until(async || cluster.alert(AlertKind::CopyKept).await).await;
    assert_eq!(alert.host, Some(name(host)));
    let record = cluster.record("db").await;
    assert!(record.keep_reason(copy).is_some(), "{record:?}");
    record
}

async fn a_stranger_that_tells_of_a_rollback_does_not_get_the_disk_of_a_closed_owner(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let before = cluster.record("db").await;
    cluster.agents["ash"].script(|report| report.copies[0].state = agent::CopyState::Closed);
    cluster.agent("birch").stop().await;
    imitate_owner(&cluster, &before, Epoch(9));
    cluster.agents["birch"].state.lock().seen.revision = u64::MAX;
    cluster.agent("birch").start();

    let record = until_kept(&cluster, "birch", FALSE_COPY).await;
    assert!(record.generation > before.generation);
    assert_eq!((&record.owner, record.epoch), (&before.owner, before.epoch));
    assert!(!record.trusts("birch"));
}

async fn a_copy_that_no_record_knows_is_kept_and_gives_its_host_no_access(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let before = cluster.record("db").await;
    imitate_owner(&cluster, &before, before.epoch);

    let record = until_kept(&cluster, "birch", FALSE_COPY).await;
    assert_eq!((&record.owner, record.epoch), (&before.owner, before.epoch));
    assert!(record.trusts("ash") && !record.trusts("birch"));
}

async fn a_second_winner_of_an_epoch_is_kept_though_nobody_tells_of_the_rollback(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let record = cluster.record("db").await;
    let standby = record.standby.as_ref().unwrap().location.copy;
    let answer = cluster.agents["ash"]
        .compare_and_swap(&record, claim(&record))
        .await;
    let won = answer.unwrap().grant.unwrap().epoch;

    // The standby won the same epoch, before the store was rolled back.
    cluster.agents["birch"]
        .edit(standby, |copy| copy.epochs.won = won)
        .await;
    until_kept(&cluster, "birch", standby).await;
}

/// Moves `db` from `ash` to `birch`, and then takes `ash` and the registry back to before the move.
/// Returns the copies on `ash` and on `birch`.
async fn revert_former_owner_with_the_registry(
    cluster: &mut Cluster,
    has_proof: bool,
) -> (CopyId, CopyId) {
    cluster.create("db", "ash").await;
    let former = cluster.record("db").await.owner.copy;
    let (backup, saved_state) = (cluster.backup().await, cluster.agents["ash"].copies());
    cluster.hand_over("db", "birch").await;
    let latest = cluster.record("db").await.owner.copy;

    cluster.kill_controllers().await;
    if !has_proof {
        // The copy is left with the proof that it had as a replica, which says nothing about an epoch.
        let disk = cluster.agents["birch"].copies()[&latest].disk;
        let proof = crate::cluster::proof(&backup, &format!("replica {disk} birch {latest}"));
        let spoil = |copy: &mut agent::CopyReport| copy.proof = Some(proof);
        cluster.agents["birch"].edit(latest, spoil).await;
    }
    cluster.agent("ash").revert(saved_state).await;
    cluster.restore(Some(&backup)).await;
    (former, latest)
}

async fn a_claim_with_the_registrys_proof_takes_the_disk_from_a_reverted_owner(
    mut cluster: Cluster,
) {
    let (former, latest) = revert_former_owner_with_the_registry(&mut cluster, true).await;
    let record = until_kept(&cluster, "ash", former).await;
    assert_eq!((record.owner.copy, record.epoch), (latest, Epoch(2)));
    assert_eq!(cluster.agents["ash"].copies()[&former].epochs.won, Epoch(1));
}

/// Waits until the disk waits for an operator, and `ash` has answered too. The claim alone begins that wait.
async fn until_both_are_candidates(cluster: &Cluster) -> Waiting {
    let command = "disk force-start db --use birch";
    let waiting = async || cluster.until_waiting("db", command).await;
    until(async || Some(waiting().await).filter(|it| it.candidates.len() == 2)).await
}

async fn a_claim_without_proof_takes_the_disk_only_on_an_operators_word(mut cluster: Cluster) {
    let (former, latest) = revert_former_owner_with_the_registry(&mut cluster, false).await;
    let waiting = until_both_are_candidates(&cluster).await;
    assert!(waiting.reason.contains("cannot prove"), "{waiting:?}");
    let record = cluster.stored_record("db").await;
    assert_eq!((record.owner.copy, record.epoch), (former, Epoch(1)));

    cluster.force_start("db", Some("birch")).await.unwrap();
    assert_eq!(until_kept(&cluster, "ash", former).await.owner.copy, latest);
    cluster.until_served_by("db", "birch").await;
}

async fn a_claim_that_an_operator_rejects_leaves_its_copy_kept(mut cluster: Cluster) {
    let (former, latest) = revert_former_owner_with_the_registry(&mut cluster, false).await;
    until_both_are_candidates(&cluster).await;

    cluster.force_start("db", None).await.unwrap();
    let record = until_kept(&cluster, "birch", latest).await;
    assert_eq!(record.owner.copy, former);
    assert!(
        record.epoch > Epoch(2) && !record.trusts("birch"),
        "{record:?}"
    );
    cluster.until_served_by("db", "ash").await;
}

async fn no_epoch_is_won_under_a_provisional_record(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.waive("ash").await;
    let record = cluster.record("db").await;
    assert!(record.provisional.is_some());

    let answer = cluster.agents["ash"]
        .compare_and_swap(&record, claim(&record))
        .await;
    assert!(matches!(answer, Err(ClientError::Unknown(_))), "{answer:?}");
    assert_eq!(cluster.record("db").await, record);

    cluster.agent("ash").start();
    until(async || {
        cluster
            .record("db")
            .await
            .provisional
            .is_none()
            .then_some(())
    })
    .await;
    cluster.until_served_by("db", "ash").await;
}
