//! The `dashboard` command: a local proxy that passes a browser's requests to the controllers,
//! using the operator's certificate. It listens only on loopback, where every user of the machine can
//! reach it. So it relays a request only if that has the secret key from the URL that it printed. The page's scripts
//! and styles need none, because a browser cannot add it to those, and they say nothing of the cluster.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use clap::Args;
use serde_json::json;
use tidewater_api::wire::{DASHBOARD_HEADER, base_url, http_client, is_dashboard_change};
use tidewater_transport::authority::requests::random_bytes;
use tokio::net::TcpListener;

use crate::access::Access;
use crate::daemon::stop_requested;
use crate::output::Output;

/// The time allowed for one controller. The dashboard's page abandons a request after 6 s, so this
/// is shorter, to let the relay move on from a silent controller before that.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The page waits 60 s for a change.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(55);
/// What a browser gets in place of the page, until a controller answers.
const NO_CONTROLLER: &str = "<!doctype html><meta http-equiv=refresh content=2><title>Tidewater</title>\
                             <p>No controller answers. This page tries again every two seconds.";

#[derive(Debug, Args)]
pub(crate) struct Dashboard {
    /// The port on 127.0.0.1. Only whoever has the printed URL, with its secret key, can use it
    #[arg(long, default_value_t = 7480)]
    port: u16,
    // Off by default. Evacuations can then be directed from the browser. The gain was not measured. It is off
    // because whoever sees the URL can do that with your certificate. Turn it on while you direct one from a
    // machine that you trust. See journal/dashboard-changes.md.
    /// Let whoever has the printed URL direct evacuations, pause and resume rollouts, and uncordon hosts
    #[arg(long)]
    allow_changes: bool,
}

struct Relay {
    http: reqwest::Client,
    controllers: Vec<String>,
    /// The controller to try first, modulo their number. It advances when that controller fails.
    preferred: AtomicUsize,
    /// The hash of the key. Hashes are compared in constant time.
    key_hash: blake3::Hash,
    allows_changes: bool,
}

impl Dashboard {
    pub(crate) async fn run(self, access: &Access, output: &Output) -> anyhow::Result<()> {
        let security = access.security()?;
        let stop = stop_requested()?;
        let controllers = access
            .controllers()?
            .iter()
            .map(|address| base_url(address, &security))
            .collect();
        let key = format!("{:032x}", u128::from_le_bytes(random_bytes()));
        let relay = Relay {
            key_hash: blake3::hash(key.as_bytes()),
            allows_changes: self.allow_changes,
            http: http_client(&security),
            controllers,
            preferred: 0.into(),
        };
        let listener = TcpListener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, self.port))).await;
        let listener = listener.context("cannot listen: choose another --port")?;
        let url = format!("http://{}/?key={key}", listener.local_addr()?);
        output.answer(
            &json!({ "url": url }),
            format!("The dashboard is at {url} until Ctrl-C."),
        )?;
        tokio::select! {
            served = axum::serve(listener, get(relay_request).post(relay_request).with_state(Arc::new(relay))) => Ok(served?),
            () = stop => Ok(()),
        }
    }
}

/// Whether a request with this `Host` header and this path may be relayed.
///
/// Checking the host defeats DNS rebinding, in which a web site points its own name at this
/// machine. Checking the path keeps the registry's backup from whoever has the key.
fn may_relay(host: &str, path: &str) -> bool {
    let is_local = matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"));
    // With escapes or backslashes, a path could name the backup without containing "/registry".
    let is_plain = path
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || b"/.-_".contains(&byte));
    is_local && is_plain && !path.contains("/registry")
}

/// Whether `path` is that of one of the page's own files. With dots, it could lead elsewhere.
fn is_asset(path: &str) -> bool {
    path.starts_with("/dashboard/") && !path.contains("..")
}

fn forbidden(message: &str) -> Response {
    let problem = json!({ "kind": "forbidden", "message": message });
    (StatusCode::FORBIDDEN, problem.to_string()).into_response()
}

async fn relay_request(
    State(relay): State<Arc<Relay>>,
    method: Method,
    headers: HeaderMap,
    uri: Uri,
    body: Bytes,
) -> Response {
    let host = headers
        .get(header::HOST)
        .and_then(|host| host.to_str().ok())
        .unwrap_or_default();
    let Some(target) = uri
        .path_and_query()
        .filter(|target| may_relay(host, target.path()))
    else {
        return StatusCode::FORBIDDEN.into_response();
    };
    // The page itself is asked for with the key in its address, and then sends that in a header.
    let key = match target.path() {
        "/" => (target.query().and_then(|it| it.strip_prefix("key="))).map(str::as_bytes),
        _ => headers.get(DASHBOARD_HEADER).map(|it| it.as_bytes()),
    };
    if !(key.is_some_and(|key| blake3::hash(key) == relay.key_hash) || is_asset(target.path())) {
        return forbidden("use the whole URL that `tidewater dashboard` has printed, with its key");
    }
    let is_change = method == Method::POST;
    if is_change && !(relay.allows_changes && is_dashboard_change(target.path())) {
        return forbidden("use the URL that `tidewater dashboard --allow-changes` prints");
    }
    if target.path() == "/v1/whoami" && !relay.allows_changes {
        return json!({ "role": "viewer", "name": null })
            .to_string()
            .into_response();
    }
    let mut failure = String::new();
    for _ in &relay.controllers {
        let preferred = relay.preferred.load(Ordering::Relaxed);
        let controller = &relay.controllers[preferred % relay.controllers.len()];
        let url = format!("{controller}{target}");
        let request = match is_change {
            true => (relay.http.post(url).body(body.clone()))
                .header(header::CONTENT_TYPE, "application/json")
                .timeout(CHANGE_TIMEOUT),
            false => relay.http.get(url).timeout(TIMEOUT),
        };
        match fetch(request).await {
            Ok(answer) => return answer,
            // A change that may have arrived is not sent again.
            Err(error) if is_change && !error.is_connect() => {
                failure = format!("{:#}", anyhow::Error::from(error));
                break;
            }
            Err(error) => failure = format!("{:#}", anyhow::Error::from(error)),
        }
        relay.preferred.fetch_max(preferred + 1, Ordering::Relaxed);
    }
    if target.path() == "/" {
        return (StatusCode::BAD_GATEWAY, Html(NO_CONTROLLER)).into_response();
    }
    let problem = json!({ "kind": "unavailable", "message": failure });
    (StatusCode::BAD_GATEWAY, problem.to_string()).into_response()
}

async fn fetch(request: reqwest::RequestBuilder) -> reqwest::Result<Response> {
    let answer = request.send().await?;
    Ok((
        answer.status(),
        answer.headers().clone(),
        answer.bytes().await?,
    )
        .into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_sites_and_the_backup_are_out_of_reach() {
        assert!(may_relay(
            "localhost:7480",
            "/dashboard/vendor/uPlot.min.css"
        ));
        assert!(!may_relay("localhost.example.com:7480", "/"));
        for path in [
            "/v1/registry/backup",
            "/v1/x/../registry/backup",
            "/v1\\registry\\backup",
        ] {
            assert!(!may_relay("127.0.0.1:7480", path), "{path}");
        }
    }
}
