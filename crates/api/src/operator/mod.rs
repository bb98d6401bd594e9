//! What operators ask for, and what they are shown.

mod disks;
mod evacuations;
mod hosts;
mod monitoring;
mod moves;
mod revocations;

pub use disks::*;
pub use evacuations::*;
pub use hosts::*;
pub use monitoring::*;
pub use moves::*;
pub use revocations::*;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Part of a list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` for the next page, unless this is the last.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The previous page's `next`.
    pub after: Option<String>,
    /// At most 1,000, which is the default.
    pub limit: Option<usize>,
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
    CopyRole,
    EvacuationState,
    EventKind,
    MoveState,
    StandbyState
);
