//! Records what guests and operators send and get back while a cluster suffers faults, and holds
//! the record against Tidewater's promises. `README.md` lists them, and what is assumed.
//!
//! It judges by the promises and the public interface alone, and shares no code with the
//! product, not even an NBD client.

pub mod attachment;
pub mod check;
mod guest;
mod harness;
pub mod history;
mod nbd;
mod nemesis;
mod operator;
pub mod outside;
mod replicas;
mod rivals;
pub mod run;
mod sector;
mod session;
mod watcher;
