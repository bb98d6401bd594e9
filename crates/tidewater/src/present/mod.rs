//! Renders the API's types as the text that commands print without `--json`.

mod attachment;
mod backups;
mod certificates;
mod disk_io;
mod disks;
mod failover;
mod hosts;
mod layout;
mod monitoring;
mod moves;
mod rebalancings;
mod rollouts;
mod slowness;
pub(crate) mod snapshots;
mod upgrades;
mod vms;

pub(crate) use self::rebalancings::step_subject;
pub(crate) use certificates::ListedCertificate;
pub(crate) use failover::RackFailover;
pub(crate) use layout::{table, wrap};
pub(crate) use moves::{evacuation_left, move_note, show_left};
pub(crate) use rollouts::{host_note, rollout_left, rollout_tally};
pub(crate) use vms::{adoption_state, vm_note, vm_state};
