//! Where copies should be.
//!
//! An [`Intent`](crate::store::Intent) is a small stored statement, which an operator or a producer such as a rollout
//! makes. The unit that intents move is the [`Group`](crate::store::Group): a VM with its disks, or a lone disk.
//!
//! | operation | intent |
//! | --- | --- |
//! | evacuating, preparing | Avoid these hosts. |
//! | returning | Be where that evacuation found you. |
//! | `vm move`, following a machine | Put this group on that host. |
//! | `move abort` | Stay, whatever that intent wants. The ending of the move stores this. |
//! | mending | Have a standby that is in service. This always holds, and so is not stored. |
//!
//! `demand` says what one intent still wants of one group, and [`goal`] weighs all of them by their `claims`.
//! `progress` sums one intent's demands up, and `view` shows that to operators. `storing` adds, changes and withdraws
//! intents. `stalls` alerts on those that stand still. Nothing here does I/O, and `crate::reconciler` does the work.

mod claims;
mod demand;
mod ending;
mod figures;
mod forecast;
mod goal;
mod homes;
#[cfg(test)]
mod pairs;
mod preparation;
mod progress;
mod returns;
pub(crate) mod stalls;
mod storing;
mod tally;
mod view;

pub(crate) use claims::move_in_the_way;
pub(crate) use demand::{concerning, scope};
pub(crate) use ending::{conclusion, ended};
pub(crate) use figures::bytes_sent;
pub(crate) use forecast::Forecast;
pub(crate) use goal::{Aim, DiskGoal, Fate, goal};
pub(crate) use homes::{has_noted_homes, take_hosts};
pub(crate) use preparation::{discard_prepared_copies, order_evacuation};
pub(crate) use progress::{blockage, bytes_seeded, is_done, progress};
pub(crate) use returns::{
    existing_return, order_return, reserve_return, reserved_return, uncordons,
};
pub(crate) use storing::{date_after_evacuations, expect, migration, new_intent, store, withdraw};
pub(crate) use tally::Tally;
pub(crate) use view::{dry_run, evacuation, evacuation_from, unplaced};
