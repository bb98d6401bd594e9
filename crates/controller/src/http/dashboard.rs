//! Serves the dashboard's files, which are built into the binary. The dashboard gets its figures
//! from the same API as any other client.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// The content security policy. It makes the browser refuse requests to other sites, inline
/// scripts, and text that is used as markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),+ $(,)?) => {
        &[$(($name, include_str!(concat!("../../dashboard/", $name)))),+]
    };
}

const FILES: &[(&str, &str)] = files![
    "actions.js",
    "capacity.js",
    "chart.js",
    "details.js",
    "disks.js",
    "dom.js",
    "evacuations.js",
    "events.js",
    "feeds.js",
    "format.js",
    "hosts.js",
    "icon.svg",
    "index.html",
    "load.js",
    "main.js",
    "moves.js",
    "overview.js",
    "rollouts.js",
    "style.css",
    "vms.js",
    "vendor/uPlot.LICENSE",
    "vendor/uPlot.iife.min.js",
    "vendor/uPlot.min.css",
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let path = if name == "index.html" {
            "/".into()
        } else {
            format!("/dashboard/{name}")
        };
        let headers = [
            (CONTENT_TYPE, content_type(name)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(&path, get(async move || (headers, text)))
    })
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    }
}
