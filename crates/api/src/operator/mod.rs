//! The requests that operators make and the responses that they get, as they appear in JSON.
//!
//! A request for a change refuses unknown fields. An older controller would otherwise ignore a new
//! option, and do something that the operator did not ask for.

mod archives;
mod attachments;
mod backups;
mod disk_io;
mod disks;
mod evacuations;
mod failovers;
mod hosts;
mod monitoring;
mod moves;
mod placement;
mod protection;
mod rebalancings;
mod revocations;
mod rollouts;
mod safeguards;
mod slowness;
mod snapshots;
mod upgrades;
mod vms;

pub use archives::*;
pub use attachments::*;
pub use backups::*;
pub use disk_io::*;
pub use disks::*;
pub use evacuations::*;
pub use failovers::*;
pub use hosts::*;
pub use monitoring::*;
pub use moves::*;
pub use placement::*;
pub use protection::*;
pub use rebalancings::*;
pub use revocations::*;
pub use rollouts::*;
pub use safeguards::*;
pub use slowness::*;
pub use snapshots::*;
pub use upgrades::*;
pub use vms::*;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// One page of a list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    /// The page's items, in the list's order.
    pub items: Vec<T>,
    /// The `after` for the next page, unless this is the last.
    pub next: Option<String>,
}

/// The query that selects a page of a list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The previous page's `next`.
    pub after: Option<String>,
    /// How many items to return. The default and the maximum are 1,000.
    pub limit: Option<usize>,
}

/// Whether `name` passes a filter's `prefix` and `any_case`.
pub fn has_prefix(name: &str, prefix: Option<&String>, any_case: Option<bool>) -> bool {
    prefix.is_none_or(|prefix| match any_case {
        Some(true) => (name.get(..prefix.len())).is_some_and(|it| it.eq_ignore_ascii_case(prefix)),
        _ => name.starts_with(prefix),
    })
}

/// Shows a value by the name that it has in JSON.
macro_rules! display_as_json {
    ($($name:ident),+) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                let name = serde_json::to_value(self).map_err(|_| std::fmt::Error)?;
                formatter.pad(name.as_str().ok_or(std::fmt::Error)?)
            }
        }
    )+};
}

display_as_json!(
    AlertKind,
    ApartScope,
    CopyRole,
    EvacuationState,
    EventKind,
    MachineState,
    MoveState,
    RolloutHostState,
    RolloutState,
    StandbyState
);
