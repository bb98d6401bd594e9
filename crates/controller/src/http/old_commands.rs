//! Keeps events and alerts readable for the previous release's command line, which rejects a whole answer for one
//! kind that it does not know. That command line is still in use after `upgrade finish`.

use axum::http::HeaderMap;
use tidewater_api::wire::VERSION_HEADER;
use tidewater_api::{Alert, AlertKind, Event};
use tidewater_version::{Addition, Version};

/// Whether the caller has said that it is of an earlier version. A script says nothing, and is told everything.
fn is_old(headers: &HeaderMap) -> bool {
    let version = (headers.get(VERSION_HEADER)).and_then(|it| it.to_str().ok()?.parse().ok());
    version.is_some_and(|it| Version(it) < Version::ADDITIONS)
}

/// Leaves out the `events` that the caller could not read.
pub(super) fn keep_readable(headers: &HeaderMap, events: &mut Vec<Event>) {
    if is_old(headers) {
        events.retain(|event| Addition::find_variant(event).is_none());
    }
}

/// Gives each of the `alerts` a kind that the caller knows. To leave one out would say that all is well.
pub(super) fn make_readable(headers: &HeaderMap, alerts: &mut [Alert]) {
    if is_old(headers) {
        translate(alerts, |kind| Addition::find_variant(&kind).is_some());
    }
}

fn translate(alerts: &mut [Alert], is_new: impl Fn(AlertKind) -> bool) {
    for alert in alerts.iter_mut().filter(|it| is_new(it.kind)) {
        alert.message = format!("{}: {}", alert.kind, alert.message);
        alert.kind = match alert.disk.is_some() || alert.host.is_some() {
            true => AlertKind::CopyError,
            false => AlertKind::RegistryUnhealthy,
        };
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_new_kind_of_alert_is_listed_under_an_old_one_and_named_in_its_message() {
        let mut alerts = ["hosts_silent", "host_down"].map(|kind| {
            let alert = json!({"kind": kind, "since": "2027-01-01T00:00:00Z", "message": "look"});
            serde_json::from_value::<Alert>(alert).unwrap()
        });
        translate(&mut alerts, |kind| kind == AlertKind::HostsSilent);
        assert_eq!(Addition::find_variant(&alerts), None);
        let [new, old] = alerts.map(|it| (it.kind, it.message));
        assert_eq!(
            new,
            (AlertKind::RegistryUnhealthy, "hosts_silent: look".into())
        );
        assert_eq!(old, (AlertKind::HostDown, "look".into()));
    }
}
