//! Hosts: their registration, their cordons, their removal, and the copies that they have yet to give up.

mod cordons;
mod registration;
mod removal;
mod retiring;
mod succession;

pub use self::cordons::{cordon_drive, cordoned, cordoned_by_name, lifted, uncordoned};
pub(crate) use self::cordons::{held_for_patch, is_held_for_patch, note_guests};
pub use self::registration::register;
pub use self::removal::removal_steps;
pub(crate) use self::retiring::{has_awaited_retired_standby, has_retiring_copies, is_awaited};
pub use self::succession::{removal_waiver, revoke_predecessor};
