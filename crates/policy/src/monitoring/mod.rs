//! Alerts and events.
//!
//! The leader's `Fleet::alerts` is the one source of the command, the metrics, the pushes and the history.

mod alerts;
pub mod events;
mod guest_alerts;
mod inherited;
mod planned;
pub mod silence;
mod snapshot_alerts;
pub mod watchlist;

pub use self::alerts::{check_hosts, check_standbys, firing};
pub use self::inherited::can_judge;
