//! The controller's decisions, each of which is a function of a [`Cluster`](tidewater_cluster::Cluster).
//!
//! Invariant: nothing here does I/O, waits or changes the registry. A decision is returned as an update that is conditional
//! on the entries that it was made from. So one that has become outdated fails with a conflict, and is made again.
//!
//! Suppose that an operator removes a disk's standby while its owner has just died. The function that decides this calls
//! [`disks::revise`], which finds no sound copy that would survive, and so holds the update back. The controller asks again
//! as reports come in, and commits nothing until the answer is an update that may go ahead.
//!
//! The modules form layers, from the lowest:
//!
//! | layer | modules |
//! | --- | --- |
//! | what is true of one thing | `facts`, `health`, `capacity` |
//! | what every change keeps to | `changes`, `checks`, `roll_call`, `nova`, `placement` |
//! | the changes of one subject | `disks`, `hosts`, `standbys`, `snapshots`, `moves`, `intents`, `vms`, `failover`, `power_off`, `upgrades` |
//! | orders that span subjects | `reconciler`, `schedule`, `rebalance`, `rollout`, `expiry` |
//! | what others are told | `views`, `orders`, `reminders`, `events`, `monitoring` |
//!
//! Four names sound alike. `placement` says where something *may* go. The [planner](tidewater_planner) chooses among those
//! hosts, and says which moves start now. `schedule` chooses the order of a whole rollout's hosts, and stores its choices as
//! intents. The `reconciler` compares the intents with the copies, and gives the next step.

#![allow(
    missing_docs,
    reason = "`pub` here only means that the controller's other crates may use it"
)]

pub mod capacity;
pub mod changes;
pub mod checks;
pub mod disks;
pub mod events;
pub mod expiry;
pub mod facts;
pub mod failover;
pub mod firing;
mod health;
pub mod hosts;
pub mod intents;
pub mod monitoring;
pub mod moves;
pub mod nova;
pub mod orders;
pub mod placement;
pub mod power_off;
pub mod rebalance;
pub mod reconciler;
pub mod reminders;
pub mod reverts;
pub mod roll_call;
pub mod rollout;
pub mod schedule;
pub mod schedules;
pub mod snapshots;
pub mod standbys;
pub mod upgrades;
pub mod views;
pub mod vms;
