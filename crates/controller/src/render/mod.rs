//! Builds what the controller tells others: API responses and alerts for operators, and orders for
//! agents.
//!
//! Each function takes a [`Cluster`](crate::cluster::Cluster) and does no I/O. Nothing here changes
//! the registry.

mod alerts;
mod disks;
mod drives;
mod evacuations;
mod failovers;
mod figures;
mod guest_alerts;
mod hosts;
mod libvirt_orders;
mod moves;
mod orders;
mod standbys;
mod upgrades;
mod vms;
mod waiting;

pub(crate) use alerts::{Firing, check_hosts, check_standbys, firing};
pub(crate) use disks::{disk, uri};
pub(crate) use evacuations::{dry_run, evacuation, unplaced};
pub(crate) use failovers::failover;
pub(crate) use hosts::{host, racks, status, unsafe_reasons};
pub(crate) use libvirt_orders::{export_name, libvirt_orders};
pub(crate) use moves::show_move;
pub(crate) use orders::orders;
pub(crate) use standbys::{standby, standbys};
pub(crate) use upgrades::upgrade;
pub(crate) use vms::vm;
pub(crate) use waiting::{explain_wait, waiting};
