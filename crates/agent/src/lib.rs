//! The agent: the daemon that runs on each host, stores copies of disks, and serves them to guests.
//!
//! The controller's registry holds one record for each disk, which names the copy that owns the disk
//! and the copies that replicate it. The agent makes its host match those records. [`run`] is the
//! entry point.
//!
//! | module | what it does |
//! | --- | --- |
//! | `control` | receives the controller's orders, and sends it reports |
//! | `host` | creates, opens and deletes this host's copies, and watches its drives and their space |
//! | `copy` | runs one task for each open copy, which does the I/O for every change of ownership |
//! | `peer` | connects to other agents, and authorizes the connections that they make |
//! | `export` | serves disks to guests over NBD and vhost-user, and forwards to a remote owner |
//! | `drives` | knows which drives the host has, which of them are missing, and where each copy is |
//! | `health` | measures the drives, and the paths to other hosts |
//! | `context` | holds what all of those share, including the registry client and the record cache |
//!
//! Decisions and bookkeeping share one thread, the main runtime. Each guest's connection and each
//! replication stream has a thread of its own, so a slow disk or peer delays nobody else.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod chores;
mod config;
mod context;
mod control;
mod copy;
mod drives;
mod export;
mod health;
mod host;
mod memory;
mod meter;
mod metrics;
mod peer;
mod request_stats;
mod start;
mod threads;
mod write_cache;

pub use config::Config;
pub use drives::{mount_table, replay};
pub use peer::handshake;
pub use start::{Error, run};
pub use write_cache::WriteCache;
