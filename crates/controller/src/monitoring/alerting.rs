//! Checks the alerts twice a second, and pushes them to each configured Alertmanager.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::Url;
use serde_json::{Value, json};
use tidewater_api::Alert;
use tokio::time::{Instant, sleep};

use super::watchlist::{self, Watchlist};
use crate::controller::Controller;
use crate::fleet::AlertKey;
use crate::monitoring;

/// How often the alerts are checked. It is a judgement: a tenth of the lag at which a standby's
/// alert fires.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often the store is asked for its troubles. This outlasts an election in etcd.
const REGISTRY_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How often unchanged alerts are pushed again. Several pushes fit into [`ALERT_LIFETIME`], so one
/// that fails does not end an alert.
const REPEAT_INTERVAL: Duration = Duration::from_secs(20);
/// An Alertmanager ends an alert after this time, unless this leader or the next pushes it again.
/// The value is a judgement that leaves room for an election.
const ALERT_LIFETIME: Duration = Duration::from_secs(90);
/// The timeout of a request to an Alertmanager, and the delay after one fails. It is a judgement.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Arc<Controller>) {
    let check = async {
        loop {
            // A large fleet's check has a thread of its own, so that it and planning do not delay each other.
            let controller = Arc::clone(controller);
            let checked = tokio::task::spawn_blocking(move || refresh_alerts(&controller));
            checked.await.ok();
            sleep(CHECK_INTERVAL).await;
        }
    };
    let pushes = controller
        .config
        .alertmanagers
        .iter()
        .map(|url| push(controller, url));
    tokio::join!(check, check_registry(controller), join_all(pushes));
}

/// Keeps [`Controller::registry_troubles`] current. Trouble counts only once it has been found
/// twice in a row, because every election in etcd fails some requests.
async fn check_registry(controller: &Controller) {
    let mut was_troubled = false;
    loop {
        let mut troubles = controller.store.registry.troubles().await;
        troubles.retain(|it| {
            !controller.read_briefly(|cluster| crate::hosts::is_planned_trouble(cluster, it))
        });
        let is_troubled = !troubles.is_empty();
        *controller.registry_troubles.lock() = if was_troubled { troubles } else { Vec::new() };
        was_troubled = is_troubled;
        sleep(REGISTRY_CHECK_INTERVAL).await;
    }
}

/// Checks the alerts now, and stores the result in the fleet.
pub(crate) fn refresh_alerts(controller: &Controller) {
    let mut checks = controller.alerting.lock();
    *checks += 1;
    let hosts = {
        let mut state = controller.state.write();
        state.fleet.notice_pause();
        watchlist::take_hosts(&mut state, *checks)
    };
    monitoring::events::announce_hosts(controller, &hosts);
    let own_expiry = controller.security.expires_at();
    let mut firing = controller.read(|cluster| monitoring::firing(cluster, own_expiry));
    firing.about_registry(&controller.registry_troubles.lock());
    let mut list = Watchlist::default();
    controller.read_in_slices(&hosts, |cluster, hosts| {
        hosts.iter().for_each(|host| list.add(cluster, host));
        monitoring::check_hosts(cluster, hosts, &mut firing);
    });
    controller.read_in_slices(
        &Vec::from_iter(list.protected.iter().copied()),
        |cluster, disks| {
            monitoring::check_standbys(cluster, disks, &mut firing);
        },
    );
    let with_rules = Vec::from_iter(list.vms.iter().cloned());
    controller.read_in_slices(&with_rules, |cluster, vms| {
        crate::placement::check_rules(cluster, vms, &mut firing);
    });
    let mut state = controller.state.write();
    if state.leading {
        list.carry_over(&mut state, &firing);
        monitoring::events::set_alerts(&mut state, firing);
    }
}

/// Keeps one Alertmanager up to date. It pushes when the set of alerts changes, and at each
/// [`REPEAT_INTERVAL`].
async fn push(controller: &Controller, base: &Url) {
    let base = base.as_str().trim_end_matches('/');
    let mut pushed = BTreeMap::<AlertKey, Alert>::new();
    let mut pushed_at = Instant::now();
    loop {
        sleep(CHECK_INTERVAL / 2).await;
        let is_due = !pushed.is_empty() && pushed_at.elapsed() >= REPEAT_INTERVAL;
        let Some(firing) = controller.read(|cluster| {
            let alerts = &cluster.fleet.alerts;
            (is_due || !alerts.keys().eq(pushed.keys())).then(|| alerts.clone())
        }) else {
            continue;
        };
        let resolved = pushed.iter().filter(|(key, _)| !firing.contains_key(key));
        let resolved: Vec<_> = resolved.map(|(_, alert)| alert).collect();
        match post(controller, base, firing.values(), resolved).await {
            Ok(()) => {
                pushed = firing;
                pushed_at = Instant::now();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot push alerts");
                sleep(PUSH_TIMEOUT).await;
            }
        }
    }
}

/// Tells the Alertmanager at `base` which alerts are firing and which have been resolved.
///
/// An Alertmanager compares an alert's end with its own clock. The times are therefore taken from
/// that clock: those of a controller that ran slow would resolve each alert as it arrived.
async fn post(
    controller: &Controller,
    base: &str,
    firing: impl IntoIterator<Item = &Alert>,
    resolved: Vec<&Alert>,
) -> reqwest::Result<()> {
    let health = controller
        .peers
        .get(format!("{base}/-/healthy"))
        .timeout(PUSH_TIMEOUT);
    let now = date_of(&health.send().await?).unwrap_or_else(Timestamp::now);
    let firing = firing
        .into_iter()
        .map(|alert| posting(alert, now, now + ALERT_LIFETIME));
    let body: Vec<_> = firing
        .chain(resolved.into_iter().map(|alert| posting(alert, now, now)))
        .collect();
    let request = controller
        .peers
        .post(format!("{base}/api/v2/alerts"))
        .timeout(PUSH_TIMEOUT);
    request.json(&body).send().await?.error_for_status()?;
    Ok(())
}

/// The time on the server's clock, if its answer gives one.
fn date_of(answer: &reqwest::Response) -> Option<Timestamp> {
    DateTimeParser::new()
        .parse_timestamp(answer.headers().get(reqwest::header::DATE)?)
        .ok()
}

/// An alert in the form that Alertmanager's API takes.
fn posting(alert: &Alert, now: Timestamp, ends_at: Timestamp) -> Value {
    let mut labels =
        json!({ "alertname": format!("tidewater_{}", alert.kind), "kind": alert.kind });
    if let Some(disk) = &alert.disk {
        labels["disk"] = json!(disk);
    }
    if let Some(host) = &alert.host {
        labels["host"] = json!(host);
    }
    let annotations = json!({ "summary": alert.message });
    let starts_at = alert.since.min(now);
    json!({ "labels": labels, "annotations": annotations, "startsAt": starts_at, "endsAt": ends_at })
}
