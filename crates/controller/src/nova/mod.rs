//! Decisions about the VMs that OpenStack's Nova runs, which it calls *servers*.
//!
//! A server gets a [`VmEntry`](crate::store::VmEntry) when Cinder attaches a volume to it. So intents, the planner and
//! the scheduler treat it like any other machine. Three things differ:
//!
//! - `machines`: its entry follows the holder of its disks, and only Nova ever migrates, starts or removes it.
//! - `reports`: all else that is known of it comes from the bridge, which also carries the orders out.
//! - `fitness`: Nova's rules say where it may go.
//!
//! `journal/openstack-draining.md` has the reasons.

mod fitness;
mod machines;
mod reports;
mod volumes;

pub(crate) use fitness::{apart, compute, hindrance, machine_needs, peers, refusal};
pub(crate) use machines::{advance, note_attachment};
pub(crate) use reports::{Cloud, SILENCE, lack, orders, power_off_obstacles};
pub(crate) use volumes::CINDER_UP_SECONDS;
