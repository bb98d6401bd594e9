//! Decisions about the VMs that OpenStack's Nova runs, which it calls *servers*.
//!
//! A server gets a [`VmEntry`](tidewater_cluster::store::VmEntry) when Cinder attaches a volume to it. So intents, the
//! planner and the scheduler treat it like any other machine. Three things differ:
//! - Its entry follows the holder of its disks, and only Nova ever migrates, starts or removes it (`vms/servers.rs`).
//! - All else that is known of it comes from the bridge, which also carries the `orders` out.
//! - Nova's rules say where it may go (`fitness`).
//!
//! `journal/openstack-draining.md` has the reasons.

mod fitness;
mod orders;

pub(crate) use self::fitness::{apart, compute, hindrance, machine_needs, peers, refusal};
pub use self::orders::orders;
pub(crate) use self::orders::{SILENCE, lack, note_host};
