//! The types and the client that controller, agent and CLI share.

pub mod agent;
mod client;
mod failover;
pub mod metrics;
mod operator;
pub mod units;
pub mod wire;

pub use client::Client;
pub use operator::*;
pub use wire::{ClientError, Problem, ProblemKind};
