//! Decides which hosts of a rollout go out next and where their disks go, and how to balance a fleet.
//!
//! Everything here is a function of plain data, in which hosts, racks and groups are indices.
//!
//! - [`next`] decides what to do now. It needs only the present state, so it goes on after any failure.
//! - [`forecast`] plays the rest of a rollout in a fluid model, which makes the same decisions.
//! - A [`Search`] tries other [`Strategy`]s in that model, and keeps the best.
//! - [`rebalance`] chooses the moves that mend broken rules and even out how full the hosts are.
//!
//! A host goes out only once every copy that must leave it has a *berth*: room that is set aside on another
//! host, which has it now or is sure to have it later. So hosts that are out never wait for each other in a
//! circle. When a copy's turn comes, it may still go to a better host than its berth.
//!
//! A small fleet has few choices, and one poor choice can cost a third handoff much later. So while all goes well it
//! follows a *plan*, which the model has played to the end. Berths take over whenever there is none.
//! `journal/rollout-schedule.md` compares the designs.

mod admission;
mod balance;
mod choice;
mod exchange;
mod fleet;
mod layout;
mod model;
mod packing;
mod plan;
mod round;
mod search;
mod sketch;
mod strategy;

pub use balance::{Reason, Rebalancing, rebalance};
pub use fleet::{
    Fleet, Group, Host, Limits, Move, Place, Slot, Stage, Terms, Transfer, Waves, Way,
};
pub use layout::{Layout, Rules};
pub use model::{Forecast, Turn, forecast};
pub use packing::Obstacle;
pub use plan::Step;
pub use round::{Round, next};
pub use search::Search;
pub use sketch::Habit;
pub use strategy::Strategy;
