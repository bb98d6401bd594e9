//! The hosts' space: how it is counted, what may be promised of it, and when stale copies give it up.
//!
//! The rules themselves are in [`tidewater_space`], which the agents enforce, and in
//! [`tidewater_planner::Ledger`]. Every question about space is asked of a host's [`ledger`].

mod accounts;
mod admission;
mod emptying;
pub(crate) mod reclaiming;
mod shortage;
mod stale;
mod view;

pub(crate) use accounts::{
    copy_bytes, data_bytes, fill_limit, freeing_bytes, has_plenty, ledger, placements, thick_bytes,
};
pub use admission::Overcommit;
pub(crate) use admission::{
    Policy, expect_may_provision, expect_room, expect_room_to_become, is_overcommitted_by, no_room,
};
pub(crate) use emptying::{
    Departure, awaits_relocation, drive_orders, emptying, is_drive_empty, local_departures,
    machine_must_leave, must_leave_host,
};
pub(crate) use shortage::{alerts, is_nearly_full, is_short_of_space, may_be_short};
pub(crate) use stale::{Retention, expired_copies};
pub(crate) use view::{FleetSpace, drive_spaces, host_space};
