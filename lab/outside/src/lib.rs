//! A check of Tidewater that was written from its documents, without reading its code.
//!
//! A [`Drill`] gives an operator's commands to a real cluster while faults strike the nodes that those
//! commands concern. Guests, observers and commands all write to one [`Record`], and [`check`] holds that
//! record against each [`Claim`]. `docs/outside-check.md` has the results.

mod check;
mod claim;
mod drills;
mod faults;
mod guest;
mod libnbd;
mod observer;
mod record;
mod sector;
mod session;
mod stalls;
mod tools;
mod trial;

pub use check::check;
pub use claim::{Claim, Verdict};
pub use drills::{Drill, Plan};
pub use record::Record;
