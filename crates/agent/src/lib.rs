//! One host. It wires volumes, exports and mirrors together, and follows the registry.
//!
//! Decisions and bookkeeping share one thread. Each guest's connection and each stream has a
//! thread of its own, so a slow disk or peer delays nobody else.

mod access;
mod config;
mod context;
mod copy;
mod disk;
mod forwarding;
mod frozen;
pub mod greeting;
mod guests;
mod host;
mod import;
mod lag_bounds;
mod meter;
mod metrics;
mod orders;
mod peers;
mod provision;
mod report;
mod reserve;
mod revocations;
mod route;
mod start;
mod strain;

pub use config::Config;
pub use start::{Error, run};
