//! Tests of a host that claims epochs for several disks in one request.

use futures_util::future::join_all;
use tidewater_api::agent::{CasRequest, CasResponse, RegistryMark};
use tidewater_api::{ClientError, ProblemKind};
use tidewater_ownership::{Change, DiskRecord, Position};

use crate::agent::claim;
use crate::cluster::{Cluster, name};

on_both_registries! {
    each_claim_is_decided_alone_and_the_winners_share_a_transaction,
    racing_requests_win_each_epoch_once,
    only_claims_for_different_disks_may_share_a_request,
    no_claim_wins_if_the_host_has_seen_a_later_registry,
}

/// Creates `disk` on `host`, and returns a claim of its next epoch.
async fn new_claim(cluster: &Cluster, disk: &str, host: &str) -> CasRequest {
    cluster.create(disk, host).await;
    claim_of(&cluster.record(disk).await)
}

pub(crate) fn claim_of(record: &DiskRecord) -> CasRequest {
    CasRequest {
        disk: record.id,
        change: claim(record),
        seen: RegistryMark::default(),
        position: Position::default(),
    }
}

async fn send(
    cluster: &Cluster,
    claims: &[CasRequest],
) -> Result<Vec<Option<CasResponse>>, ClientError> {
    cluster.client.claim_each(&name("ash"), claims).await
}

fn wins(results: &[Option<CasResponse>]) -> Vec<Option<bool>> {
    results
        .iter()
        .map(|result| Some(result.as_ref()?.won))
        .collect()
}

async fn each_claim_is_decided_alone_and_the_winners_share_a_transaction(mut cluster: Cluster) {
    let claims = [
        new_claim(&cluster, "first", "ash").await,
        new_claim(&cluster, "outdated", "ash").await,
        new_claim(&cluster, "foreign", "birch").await,
        new_claim(&cluster, "last", "ash").await,
    ];
    cluster.agent("ash").stop().await;
    send(&cluster, &claims[1..2]).await.unwrap();
    let foreign = cluster.record("foreign").await;

    let results = send(&cluster, &claims).await.unwrap();
    assert_eq!(wins(&results), [Some(true), Some(false), None, Some(true)]);
    let [Some(first), Some(outdated), None, Some(last)] = &results[..] else {
        unreachable!()
    };
    assert_eq!(first.located.mark, last.located.mark);
    assert_eq!(outdated.grant, None);
    for (disk, result) in [("first", first), ("last", last)] {
        let record = cluster.record(disk).await;
        assert_eq!(result.located.record, record);
        assert_eq!(result.grant.unwrap().epoch, record.epoch);
    }
    assert_eq!(cluster.record("foreign").await, foreign);
}

async fn racing_requests_win_each_epoch_once(mut cluster: Cluster) {
    let mut claims = Vec::new();
    for index in 0..8 {
        claims.push(new_claim(&cluster, &format!("db-{index}"), "ash").await);
    }
    cluster.agent("ash").stop().await;

    let races = join_all(claims.windows(3).map(|some| send(&cluster, some))).await;
    let results = races
        .into_iter()
        .flat_map(Result::unwrap)
        .map(Option::unwrap);
    let winners = results.filter(|result| result.won);
    let mut won = Vec::from_iter(winners.map(|result| result.located.record.id));
    let mut disks = Vec::from_iter(claims.iter().map(|claim| claim.disk));
    won.sort();
    disks.sort();
    assert_eq!(won, disks);
}

async fn only_claims_for_different_disks_may_share_a_request(cluster: Cluster) {
    let claim = new_claim(&cluster, "db", "ash").await;
    let before = cluster.record("db").await;
    let deletion = CasRequest {
        change: Change::Delete,
        ..claim.clone()
    };
    for requests in [vec![claim.clone(), claim], vec![deletion]] {
        let refusal = send(&cluster, &requests).await.unwrap_err();
        assert!(matches!(
            refusal,
            ClientError::Refused {
                kind: ProblemKind::Invalid,
                ..
            }
        ));
    }
    assert_eq!(cluster.record("db").await, before);
}

async fn no_claim_wins_if_the_host_has_seen_a_later_registry(mut cluster: Cluster) {
    let mut claims = [
        new_claim(&cluster, "first", "ash").await,
        new_claim(&cluster, "last", "ash").await,
    ];
    claims[1].seen = RegistryMark {
        generation: cluster.record("last").await.generation,
        revision: u64::MAX,
    };
    cluster.agent("ash").stop().await;

    let results = send(&cluster, &claims).await.unwrap();
    assert_eq!(wins(&results), [None, None]);
}
