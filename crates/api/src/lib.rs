//! The types and the client that controller, agent and CLI share.

pub mod agent;
