//! Keeps events and alerts readable for the previous release's command line, which rejects a whole answer for one
//! kind that it does not know.

use axum::http::HeaderMap;
use tidewater_api::wire::VERSION_HEADER;
use tidewater_api::{Alert, AlertKind, Event, EventKind};
use tidewater_version::Version;

/// Whether the caller has said that it is of an earlier version. A script says nothing, and is told everything.
pub(super) fn is_old(headers: &HeaderMap) -> bool {
    let version = (headers.get(VERSION_HEADER)).and_then(|it| it.to_str().ok()?.parse().ok());
    version.is_some_and(|it| Version(it) < Version::FIRST)
}

pub(super) fn can_read(event: &Event) -> bool {
    !matches!(event.kind, EventKind::Order | EventKind::Rollout)
}

/// Gives `alert` the nearest kind that such a caller knows. To leave it out would say that all is well.
pub(super) fn make_readable(alert: &mut Alert) {
    let nearest = match alert.kind {
        AlertKind::HostOvercommitted => AlertKind::HostSpaceLow,
        AlertKind::HandoverPending | AlertKind::RuleBroken => AlertKind::VmStuck,
        AlertKind::PatchFailed
        | AlertKind::RolloutHalted
        | AlertKind::RolloutStuck
        | AlertKind::ImageInPlace => AlertKind::MoveStuck,
        _ => return,
    };
    alert.message = format!("{}: {}", alert.kind, alert.message);
    alert.kind = nearest;
}
