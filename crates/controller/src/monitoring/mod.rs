//! Alerts and events.
//!
//! The leader's `Fleet::alerts` is the one source of the command, the metrics, the pushes and the history.

pub(crate) mod alerting;
mod alerts;
pub(crate) mod events;
mod guest_alerts;
mod inherited;
mod planned;
mod pushing;
mod watchlist;

pub(crate) use alerting::refresh_alerts;
pub(crate) use alerts::{Firing, check_hosts, check_standbys, firing};
pub(crate) use guest_alerts::VACANT_SECONDS_MAX;
