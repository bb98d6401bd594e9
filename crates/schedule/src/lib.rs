//! Decides which hosts of a rollout go out next and where their disks go, and how to balance a fleet.
//!
//! Everything here is a function of plain data, in which hosts, racks and groups are indices.
//!
//! - [`next`] decides what to do now. It needs only the present state, so it goes on after any failure.
//! - [`forecast`] plays the rest of a rollout in a fluid model, which makes the same decisions.
//! - [`improve`] tries other [`Strategy`]s in that model, and keeps the best.
//! - [`rebalance`] chooses the moves that mend broken rules and even out how full the hosts are.
//!
//! A host goes out only once every copy that must leave it has a *berth*: room that is set aside on another
//! host, which has it now or is sure to have it later. So hosts that are out never wait for each other in a
//! circle. When a copy's turn comes, it may still go to a better host than its berth.
//! `journal/rollout-schedule.md` compares the designs.

mod admission;
mod balance;
mod choice;
mod fleet;
mod layout;
mod model;
mod packing;
mod round;
mod strategy;

pub use balance::{Reason, Rebalancing, rebalance};
pub use fleet::{Fleet, Group, Host, Limits, Move, Place, Slot, Stage, Terms, Transfer, Way};
pub use layout::{Layout, Rules};
pub use model::{Forecast, Turn, forecast};
pub use packing::Obstacle;
pub use round::{Round, next};
pub use strategy::{Strategy, improve};
