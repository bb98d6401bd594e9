//! Pushes the alerts to an Alertmanager.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::header::{CONTENT_TYPE, DATE, LOCATION};
use reqwest::{Client, StatusCode, Url};
use serde_json::{Value, json};
use tidewater_api::Alert;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{AlertKey, HEARING_SECONDS};
use tidewater_transport::Security;
use tidewater_transport::rustls::crypto::aws_lc_rs;
use tidewater_transport::rustls::{ClientConfig, RootCertStore};
use tokio::time::{Instant, sleep};

use crate::controller::Controller;

/// How often the alerts are compared with those that were pushed, which is twice for each check of them.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// How often unchanged alerts are pushed again. Several pushes fit into [`ALERT_LIFETIME`], so one
/// that fails does not end an alert.
const REPEAT_INTERVAL: Duration = Duration::from_secs(20);
/// An Alertmanager ends an alert after this time, unless this leader or the next pushes it again.
/// The value is a judgement that leaves room for an election.
const ALERT_LIFETIME: Duration = Duration::from_secs(90);
/// The timeout of a request to an Alertmanager, and the delay after one fails. It is a judgement.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// The alerts by their labels, which are what an Alertmanager knows them by.
type Labelled = BTreeMap<(AlertKey, bool), Alert>;

fn labelled(cluster: &Cluster) -> Labelled {
    let alerts = cluster.fleet.alerts.iter();
    alerts
        .map(|(key, it)| ((key.clone(), it.is_planned), it.clone()))
        .collect()
}

/// Keeps one Alertmanager up to date. It pushes when the set of alerts changes, and at each [`REPEAT_INTERVAL`] even
/// if that set is empty, so that a broken path shows before it is needed.
///
/// The alerts that fire when this is called are the last leader's, which the Alertmanager has already.
pub(super) fn push(controller: &Controller, url: &Url) -> impl Future<Output = ()> {
    let mut pushed = controller.read(labelled);
    let mut due_at = Instant::now() + Duration::from_secs_f64(HEARING_SECONDS);
    async move {
        loop {
            sleep(LOOK_INTERVAL).await;
            let Some(firing) = controller.read(|cluster| {
                let labels = (cluster.fleet.alerts.iter()).map(|(key, it)| (key, it.is_planned));
                let is_same = labels.eq(pushed.keys().map(|(key, is_planned)| (key, *is_planned)));
                (Instant::now() >= due_at || !is_same).then(|| labelled(cluster))
            }) else {
                continue;
            };
            let resolved = pushed.iter().filter(|(key, _)| !firing.contains_key(key));
            let resolved = Vec::from_iter(resolved.map(|(_, alert)| alert));
            let outcome = deliver(&controller.security, url, &firing, &resolved).await;
            (controller.state.write().fleet.pushes_succeed).insert(url.clone(), outcome.is_ok());
            match outcome {
                Ok(()) => (pushed, due_at) = (firing, Instant::now() + REPEAT_INTERVAL),
                Err(error) => {
                    tracing::warn!(%error, "cannot push alerts");
                    due_at = Instant::now();
                    sleep(PUSH_TIMEOUT).await;
                }
            }
        }
    }
}

/// Posts the alerts to a server whose certificate, if it uses TLS, is from one of the system's authorities or from
/// the cluster's. Both are read anew, so a renewal needs no restart.
async fn deliver(
    security: &Security,
    url: &Url,
    firing: &Labelled,
    resolved: &[&Alert],
) -> Result<(), String> {
    let uses_tls = url.scheme() == "https";
    let mut roots = RootCertStore::empty();
    if uses_tls {
        let found = crate::live_state::blocking(rustls_native_certs::load_native_certs);
        roots.add_parsable_certificates(found.certs);
    }
    let systems = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("aws-lc-rs supports the default TLS versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    let clusters = security.store_client_config().filter(|_| uses_tls);
    let mut failures = Vec::new();
    for tls in [systems].into_iter().chain(clusters) {
        let client = Client::builder().no_proxy().tls_backend_preconfigured(tls);
        let client = client.redirect(reqwest::redirect::Policy::none());
        let Err(error) = async { post(&client.build()?, url, firing, resolved).await }.await else {
            return Ok(());
        };
        let causes = std::iter::successors(Some(&*error as &dyn Error), |it| (*it).source());
        failures.push(Vec::from_iter(causes.map(ToString::to_string)).join(": "));
    }
    failures.dedup();
    Err(failures.join("; "))
}

/// Tells the Alertmanager at `url` which alerts are firing and which have been resolved.
///
/// An Alertmanager compares an alert's end with its own clock. The times are therefore taken from
/// that clock: those of a controller that ran slow would resolve each alert as it arrived.
async fn post(
    client: &Client,
    url: &Url,
    firing: &Labelled,
    resolved: &[&Alert],
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let base = url.as_str().trim_end_matches('/');
    let health = client
        .get(format!("{base}/-/healthy"))
        .timeout(PUSH_TIMEOUT);
    let now = date_of(&health.send().await?).unwrap_or_else(Timestamp::now);
    let mut body = Vec::from_iter(
        firing
            .values()
            .map(|it| posting(it, now, now + ALERT_LIFETIME)),
    );
    body.extend(resolved.iter().map(|alert| posting(alert, now, now)));
    let request = client
        .post(format!("{base}/api/v2/alerts"))
        .timeout(PUSH_TIMEOUT);
    let answer = request.json(&body).send().await?;
    let header = |name| answer.headers().get(name).and_then(|it| it.to_str().ok());
    // An Alertmanager answers 200 with no page. A proxy's redirection or its form to log in has delivered nothing.
    let is_page = header(CONTENT_TYPE).is_some_and(|it| it.starts_with("text/html"));
    match (answer.status(), header(LOCATION)) {
        (StatusCode::OK, _) if !is_page => Ok(()),
        (status, Some(to)) => Err(format!(
            "it answered {status} and named {to:?}, so give --alertmanager the address that takes alerts"
        ))?,
        (StatusCode::OK, _) => Err("it answered with a web page, as no Alertmanager does")?,
        (status, None) => Err(format!("it answered {status}"))?,
    }
}

/// The time on the server's clock, if its answer gives one.
fn date_of(answer: &reqwest::Response) -> Option<Timestamp> {
    DateTimeParser::new()
        .parse_timestamp(answer.headers().get(DATE)?)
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
    if alert.is_planned {
        labels["planned"] = json!("true");
    }
    let annotations = json!({ "summary": alert.message });
    let starts_at = alert.since.min(now);
    json!({ "labels": labels, "annotations": annotations, "startsAt": starts_at, "endsAt": ends_at })
}
