//! The types and the HTTP client that the controller, the agent and the command line share.
//!
//! The types at the crate's root are what operators send and are shown. Their doc comments become
//! the descriptions in `docs/openapi.json`. [`agent`] holds the protocol between agents and
//! controllers, and [`libvirt`] that of the hosts' libvirt services. [`Client`] makes all these calls, and fails over between controllers.

pub mod activity;
pub mod agent;
mod client;
pub mod drives;
mod failover;
pub mod health;
pub mod libvirt;
pub mod metrics;
pub mod nova;
mod operator;
pub mod pulse;
pub mod reporting;
mod resolver;
pub mod signs_of_life;
pub mod suspension;
pub mod units;
pub mod window;
pub mod wire;

pub use client::Client;
pub use operator::*;
pub use wire::{ClientError, Problem, ProblemKind};
