//! Records what guests and operators send and get back while a cluster suffers faults, and checks
//! that history against Tidewater's promises. `README.md` lists the promises and the assumptions.
//!
//! [`run`] starts the clusters. In each, `operator` and `rivals` give commands, `guest` and
//! `watcher` send NBD requests, and `nemesis` makes faults. All of them add to one
//! [`history::History`], which [`check`] judges at the end.
//!
//! The rig judges by the promises and the public interface alone. It shares no code with the
//! product, not even an NBD client.

pub mod attachment;
pub mod backups;
pub mod check;
mod endings;
mod guest;
mod harness;
pub mod history;
pub mod mix;
mod nbd;
mod nemesis;
mod operator;
pub mod outside;
pub mod reverts;
mod rivals;
pub mod rollouts;
pub mod run;
mod sector;
mod session;
pub mod snapshots;
pub mod vms;
mod waits;
mod watcher;
