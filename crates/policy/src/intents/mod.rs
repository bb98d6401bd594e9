//! Where copies should be.
//!
//! An [`Intent`](tidewater_cluster::store::Intent) is a small stored statement, which an operator or a producer such as a
//! rollout makes. The unit that intents move is the [`Group`](tidewater_cluster::store::Group): a VM with its disks, or a lone disk.
//!
//! | operation | intent |
//! | --- | --- |
//! | evacuating, preparing | Avoid these hosts. |
//! | returning | Be where that evacuation found you. |
//! | `vm move`, following a machine | Put this group on that host. |
//! | `move abort` | Stay, whatever that intent wants. The ending of the move stores this. |
//! | mending | Have a standby that is in service. This always holds, and so is not stored. |
//!
//! `demand` says what one intent still wants of one group, and [`goal()`] weighs all of them by their `claims`.
//! `progress` sums one intent's demands up, for operators. `storing` adds, changes and withdraws
//! intents. `stalls` alerts on those that stand still. The [reconciler](crate::reconciler) gives the steps.

mod claims;
mod demand;
mod ending;
mod figures;
mod goal;
mod homes;
#[cfg(test)]
mod pairs;
mod preparation;
mod progress;
mod returns;
pub mod stalls;
mod storing;
mod tally;

pub use self::claims::move_in_the_way;
pub(crate) use self::claims::{claim, gives_way, order};
pub(crate) use self::demand::concerning;
pub use self::demand::scope;
pub(crate) use self::ending::conclusion;
pub use self::ending::ended;
pub(crate) use self::figures::{assume_unreported_full, bytes_sent, seconds_left};
pub(crate) use self::goal::{Aim, DiskGoal, Fate, goal};
pub(crate) use self::homes::{has_noted_homes, take_hosts};
pub use self::preparation::order_evacuation;
pub use self::progress::progress_from;
pub(crate) use self::progress::{
    awaits_operator, blockage, bytes_seeded, progress, remaining_work, wait_for_move,
};
pub use self::returns::{
    existing_return, order_return, reserve_return, reserved_return, uncordons,
};
pub(crate) use self::storing::{date_after_evacuations, expect, migration};
pub use self::storing::{new_intent, store, withdraw};
pub use self::tally::Tally;
