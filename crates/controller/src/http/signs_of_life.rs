//! Tells the hosts of a large fleet that their late answers are still coming, as [`tidewater_api::signs_of_life`] describes.
//!
//! A small fleet's hosts get no signs. Their second tries cost nothing, and get round a partition sooner.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use tidewater_api::signs_of_life::{SIGN, WAIT_HEADER};
use tokio::time::{Instant, timeout};

use super::reply::Shared;
use crate::controller::Controller;

/// The time between a report's signs. Its agent asks the next controller after a second without one.
const REPORT_INTERVAL: Duration = Duration::from_millis(600);
/// The same for other calls. A guest may be waiting for those, and its agent allows only three times as long.
const INTERVAL: Duration = Duration::from_millis(150);
/// Those calls get no sign once the registry has been silent for this long, since another controller may still reach it.
const REGISTRY_SILENCE_MAX: Duration = Duration::from_millis(600);
/// A request that has taken this long is taken to have hung. All these times are judgements.
const WAIT_MAX: Duration = Duration::from_secs(30);

/// Whether the request with these `headers` gets signs of life, and so may be kept waiting.
pub(super) fn can_wait(controller: &Controller, headers: &HeaderMap) -> bool {
    controller.is_fleet_large() && headers.contains_key(WAIT_HEADER)
}

/// Runs a request, and gives signs of life until it has its answer.
pub(crate) async fn give(State(controller): Shared, request: Request, next: Next) -> Response {
    if !can_wait(&controller, request.headers()) {
        return next.run(request).await;
    }
    let is_report = request.uri().path().ends_with("/report");
    let interval = if is_report { REPORT_INTERVAL } else { INTERVAL };
    let (began, mut answer) = (Instant::now(), next.run(request).boxed());
    if let Ok(response) = timeout(interval, &mut answer).await {
        return response;
    }
    let (mut revision, mut changed_at) = (controller.cached_revision.subscribe(), began);
    let is_alive = move || {
        if revision.borrow_and_update().has_changed() {
            changed_at = Instant::now();
        }
        began.elapsed() < WAIT_MAX && (is_report || changed_at.elapsed() < REGISTRY_SILENCE_MAX)
    };
    let rest = stream::unfold(Some((answer, is_alive)), move |waiting| async move {
        let (mut answer, mut is_alive) = waiting?;
        loop {
            match timeout(interval, &mut answer).await {
                Ok(response) => return Some((encode(response).await, None)),
                Err(_) if is_alive() => return Some((SIGN.into(), Some((answer, is_alive)))),
                Err(_) => {}
            }
        }
    });
    let parts = stream::iter([SIGN.into()]).chain(rest);
    let body = Body::from_stream(parts.map(Ok::<Bytes, Infallible>));
    (StatusCode::ACCEPTED, [(WAIT_HEADER, "1")], body).into_response()
}

/// Returns nothing for a response that cannot be read, which its client takes for no answer.
async fn encode(response: Response) -> Bytes {
    let status = response.status();
    let body = to_bytes(response.into_body(), usize::MAX).await;
    body.map(|body| [status.as_str().as_bytes(), &body].concat().into())
        .unwrap_or_default()
}

#[cfg(test)]
mod tests;
