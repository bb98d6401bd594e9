//! Alerts across a change of leader, and during a rollout's planned outages.

use std::time::Duration;

use tidewater_api::*;
use tokio::time::sleep;

use crate::cluster::{Cluster, name, until};
use crate::events::{past, stored};
use crate::rollouts::{host_in, start};

on_both_registries! {
    @ embedded, Embedded,
    an_alert_that_ends_between_two_leaders_is_resolved_in_the_history,
    a_failed_copy_keeps_its_alert_under_a_leader_that_never_hears_its_host,
    a_kept_standby_lags_as_planned_only_until_its_host_is_back,
    a_host_that_no_worker_has_taken_is_not_down_for_its_patch,
    a_limit_is_confirmed_only_once_the_owner_has_heard_of_it
}

/// Waits until an alert of this kind is in the registry.
async fn until_stored(cluster: &Cluster, kind: AlertKind) -> Alert {
    let prefix = format!("{kind}: ");
    until(async || stored(cluster, "events/").await.find(&prefix)).await;
    cluster.alert(kind).await.unwrap()
}

async fn history(cluster: &Cluster, kind: AlertKind) -> Vec<String> {
    let events = past(cluster).await.into_iter();
    let own = events.filter(|it| it.message.starts_with(&format!("{kind}: ")));
    own.map(|it| it.state).collect()
}

pub(crate) async fn is_paging_for_lag(cluster: &Cluster) -> bool {
    let answer = cluster
        .request(reqwest::Method::GET, "/metrics")
        .send()
        .await;
    let metrics = answer.unwrap().text().await.unwrap();
    metrics.contains("tidewater_standby_lag_alert{")
}

async fn an_alert_that_ends_between_two_leaders_is_resolved_in_the_history(mut cluster: Cluster) {
    cluster.agent("birch").stop().await;
    until_stored(&cluster, AlertKind::HostDown).await;
    cluster.kill_controllers().await;
    cluster.agent("birch").start();
    cluster.start_controllers().await;
    until(async || cluster.client.alerts().await.ok().filter(Vec::is_empty)).await;
    assert_eq!(
        history(&cluster, AlertKind::HostDown).await,
        ["firing", "resolved"]
    );
}

async fn a_failed_copy_keeps_its_alert_under_a_leader_that_never_hears_its_host(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.agents["ash"].script(|report| report.copies[0].error = Some("EIO".to_owned()));
    let before = until_stored(&cluster, AlertKind::CopyError).await;
    cluster.agent("ash").stop().await;
    cluster.replace_leader().await;
    until_stored(&cluster, AlertKind::HostDown).await;
    let after = cluster.alert(AlertKind::CopyError).await;
    assert_eq!(after.map(|it| it.since), Some(before.since));

    cluster.agents["ash"].script(|_| ());
    cluster.agent("ash").start();
    until(async || cluster.client.alerts().await.ok().filter(Vec::is_empty)).await;
}

async fn a_kept_standby_lags_as_planned_only_until_its_host_is_back(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let options = RolloutOptions {
        keep_standbys: true,
        ..Default::default()
    };
    let id = start(&cluster, &["birch"], options).await;
    host_in(&cluster, &id, RolloutHostState::Ready).await;
    cluster.agent("birch").stop().await;
    cluster.agents["ash"].script(|report| {
        let standby = &mut report.standbys[0];
        (standby.caught_up, standby.lag_seconds) = (false, None);
        standby.error = Some("timed out".to_owned());
    });
    host_in(&cluster, &id, RolloutHostState::Down).await;
    let planned = until_stored(&cluster, AlertKind::StandbyLag).await;
    assert!(planned.is_planned && !is_paging_for_lag(&cluster).await);
    assert_eq!(cluster.client.alerts().await.unwrap().len(), 1);

    cluster.agent("birch").start();
    until_stored(&cluster, AlertKind::StandbyError).await;
    let lag = cluster.alert(AlertKind::StandbyLag).await.unwrap();
    assert!(!lag.is_planned && lag.since == planned.since && is_paging_for_lag(&cluster).await);
    assert_eq!(
        history(&cluster, AlertKind::StandbyLag).await,
        ["planned", "firing"]
    );
}

async fn a_host_that_no_worker_has_taken_is_not_down_for_its_patch(mut cluster: Cluster) {
    let options = RolloutOptions {
        exec: true,
        ..Default::default()
    };
    let id = start(&cluster, &["birch"], options).await;
    host_in(&cluster, &id, RolloutHostState::Ready).await;
    cluster.client.pause_rollout(&id).await.unwrap();
    cluster.stop_until_down("birch").await;
    sleep(Duration::from_secs(2)).await;
    let alert = cluster.alert(AlertKind::HostDown).await;
    assert_eq!(alert.and_then(|it| it.host), Some(name("birch")));
}

async fn a_limit_is_confirmed_only_once_the_owner_has_heard_of_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let limit = async |cluster: &Cluster| {
        let request = cluster.request(reqwest::Method::POST, "/v1/disks/db/limits");
        request
            .json(&serde_json::json!({"iops": 5}))
            .send()
            .await
            .unwrap()
            .status()
    };
    cluster.agent("ash").stop().await;
    assert_eq!(limit(&cluster).await, 503);
    cluster.agent("ash").start();
    until(async || limit(&cluster).await.is_success().then_some(())).await;
}
