//! Guests that know what their disks must hold, for the scenarios in `tests/`.
//!
//! Every guest prints its seed. `TIDEWATER_SEED` gives it the same requests again.

mod connection;
mod guest;
mod ledger;
mod workload;

pub use connection::Connection;
pub use guest::{Guest, Writing};
pub use workload::{Layout, Pattern};
