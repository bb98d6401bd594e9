//! Disks, hosts, standbys, VMs, evacuations and failovers, as the API shows them.

mod disks;
mod drives;
mod evacuations;
mod failovers;
mod hosts;
mod standbys;
mod unserved;
mod vms;

pub(crate) use self::disks::explain;
pub use self::disks::{disk, uri};
pub(crate) use self::drives::{drive_alert, drives};
pub use self::evacuations::{dry_run, evacuation, unplaced};
pub(crate) use self::failovers::held_back_alert;
pub use self::failovers::{failover, failover_plan};
pub use self::hosts::{
    describe_obstacles, host, is_safe_to_power_off, racks, status, unsafe_reasons,
};
pub(crate) use self::standbys::lag_seconds;
pub use self::standbys::{standby, standbys};
pub use self::unserved::{unserved, why_unserved};
pub use self::vms::vm;
pub(crate) use self::vms::{machine_error, why_down};
