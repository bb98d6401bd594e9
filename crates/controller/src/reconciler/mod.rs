//! Brings every group's copies to where its [goal](crate::intents::goal) says that they should be.
//!
//! 1. A report or a change in the registry puts the groups, hosts and intents that it affects on the [`Agenda`]
//!    (`wakeups`).
//! 2. `step` gives the next change for one of those, or the reason to wait. `stepping` commits the changes, and
//!    sets a deadline for whatever waits. What is at rest is not looked at again, except by the slow `sweep`.
//! 3. A new copy needs a host and a link, for which groups compete. So `planning` gives the goals that are not
//!    fulfilled to the [planner](tidewater_planner) together (`round`, `planner_input`). That can take long, and has a
//!    task of its own.
//!
//! Nothing depends on the request that stated an intent, so a controller that dies leaves nothing half done.
//! `journal/reconciler.md` has the reasons.

mod agenda;
mod planner_input;
pub(crate) mod planning;
mod round;
mod step;
pub(crate) mod stepping;
mod sweep;
pub(crate) mod wakeups;

pub(crate) use agenda::Agenda;
pub(crate) use planner_input::{bare_sites, planner_disk, sites};
pub(crate) use planning::{act_now, forecast};
pub(crate) use round::{PlannerInput, order};
