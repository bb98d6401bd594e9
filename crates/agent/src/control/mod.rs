//! The agent's side of its exchange with the controller: orders come in, and reports go out.
//!
//! Both run for as long as the agent does, and neither is on a guest's path. While no controller
//! can be reached, guests and mirrors carry on with the last orders.

mod activity;
mod addresses;
mod host_task;
mod lag_bounds;
mod looks;
pub(crate) mod orders;
mod positions;
mod processors;
pub(crate) mod report;
pub(crate) mod revocations;
mod taps;
