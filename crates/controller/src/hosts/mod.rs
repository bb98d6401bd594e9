//! Hosts: their drives, their cordons and removal, their orders, and when they may be powered off.

pub(crate) mod control_plane;
mod cordons;
mod drives;
mod drives_view;
mod orders;
mod power_off;
mod removal;
mod retiring;
mod view;

pub(crate) use control_plane::{ControlPlane, indispensable, is_planned_trouble, working_seats};
pub(crate) use cordons::{
    Hold, cordon_drive, cordoned, held_for_patch, is_drive_cordoned, is_held_for_patch, lifted,
    note_guests,
};
pub(crate) use drives::{
    drive_problem, find_drive, has_drives, hung_drive, hung_drive_of_fill, hung_drive_of_unmade,
    lacks_index, may_be_on_missing_drive, missing_drives, reported_drives,
};
pub(crate) use drives_view::{drive_alert, drives};
pub(crate) use orders::orders;
pub(crate) use power_off::{
    Obstacle, has_awaited_retired_standby, has_libvirt, immovable_guest, power_off_obstacles,
};
pub(crate) use removal::removal_steps;
pub(crate) use retiring::has_retiring_copies;
pub(crate) use view::{
    describe_obstacles, host, is_safe_to_power_off, racks, status, unsafe_reasons,
};
