//! Brings the copies of disks to where they should be.

mod planner_input;
pub(crate) mod planning;
mod reconcile;

pub(crate) use planner_input::{PlannerInput, bare_sites, planner_disk, planner_input, sites};
pub(crate) use planning::{forecast, plan_once};
