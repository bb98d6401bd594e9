//! One host. It wires volumes, exports and mirrors together, and follows the registry.
//!
//! Decisions and bookkeeping share one thread. Each guest's connection and each stream has a
//! thread of its own, so a slow disk or peer delays nobody else.

mod config;
mod context;
mod control;
mod copy;
mod export;
mod host;
mod meter;
mod metrics;
mod peer;
mod start;

pub use config::Config;
pub use peer::handshake;
pub use start::{Error, run};
