//! The hosts' space: how it is counted, what may be promised of it, and when stale copies give it up.
//!
//! The rules themselves are in [`tidewater_space`], which the agents enforce, and in [`tidewater_planner::Ledger`].
//! Every question about space is asked of a host's [`ledger`].

mod accounts;
mod admission;
mod emptying;
mod shortage;
mod stale;
mod view;

pub use self::accounts::{copy_bytes, fill_limit, has_plenty, thick_bytes};
pub(crate) use self::accounts::{
    data_bytes, freed_bytes, freeing_bytes, ledger, placements, records_in_flux, spare_bytes,
};
pub use self::admission::{
    expect_may_provision, expect_room_to_become, expect_room_to_recover, no_room,
};
pub(crate) use self::admission::{expect_room, is_overcommitted_by};
pub(crate) use self::emptying::{
    Departure, drive_orders, is_drive_empty, local_departures, machine_must_leave, must_leave_host,
};
pub use self::emptying::{awaits_relocation, emptying};
pub(crate) use self::shortage::{alerts, is_nearly_full, is_short_of_space};
pub(crate) use self::stale::{Fate, fate};
pub use self::view::FleetSpace;
pub(crate) use self::view::{drive_spaces, host_space};
