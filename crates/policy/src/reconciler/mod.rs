//! Compares where each group's copies are with where its [goal](crate::intents::goal) says that they should be.
//!
//! `wakeups` says which [`Subject`]s a report or a change affects, and `step` gives the next change for one of them, or the
//! reason to wait. A new copy needs a host and a link, for which groups compete.
//! So `round` gives all goals that are not fulfilled to the [planner](tidewater_planner) together, and
//! `forecast` tells from such a round whether an intent can be carried out at all.
//!
//! Nothing depends on the request that stated an intent, so a controller that dies leaves nothing half done.
//! `journal/reconciler.md` has the reasons.

mod elsewhere;
mod forecast;
mod round;
pub mod step;
pub mod wakeups;

use tidewater_cluster::store::Group;
use tidewater_ownership::HostName;

pub use self::forecast::Forecast;
pub use self::round::{Basis, PlannerInput, Steering, carry_out, contenders};

/// Something that may have a next step. A subject can affect only those of the kinds after its own, so one pass in
/// this order meets each once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// A host and every group on it. The thread that applies reports has no time to list those.
    AllOn(HostName),
    Host(HostName),
    Group(Group),
    Intent(String),
}
