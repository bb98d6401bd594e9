//! Clusters of real Tidewater processes, and the faults to put them through.
//!
//! The rig reaches the product as a user does: it starts the binary and reads its `--json`
//! output, and shares no code with it.
//!
//! ```no_run
//! use tidewater_rig::{Cluster, MoveState, built_binary};
//!
//! # fn main() -> anyhow::Result<()> {
//! let cluster = Cluster::builder(built_binary()?).hosts(["ash", "birch"]).start()?;
//! let cli = cluster.cli();
//! cli.disk_create("db", 1 << 30, "ash")?;
//! let job = cli.move_start("db", &["--to", "birch", "--hold"])?;
//! cluster.node("birch").restart()?;
//! cli.wait_for_move(&job.id, MoveState::Ready)?;
//! # Ok(()) }
//! ```

mod binary;
mod builder;
mod cli;
mod clock;
mod cluster;
mod container;
mod dawdle;
mod device;
mod etcd;
mod file_system;
mod fuse;
mod http;
pub mod image;
mod network;
mod node;
mod place;
mod process;
mod registry;
mod sandbox;
mod security;
mod socket_relay;
mod statistics;
mod stutter;
mod threads;
mod types;
mod usage;
mod wait;
mod write_cache;

pub use binary::{built_binary, previous_binary, version_11_binary};
pub use builder::{Builder, NodeSelector, Store};
pub use cli::{Cli, CliError};
pub use cluster::Cluster;
pub use container::{Container, Containers};
pub use device::{DeviceFault, Operation, serve_with_slow_flush};
pub use etcd::{Etcd, EtcdTls};
pub use file_system::{FileSystem, PowerLoss};
pub use http::http;
pub use network::{Network, have_root};
pub use node::{Node, Role, SavedDevice, SavedImportVolume, SavedState};
pub use place::{Place, Traffic};
pub use process::{Process, Run};
pub use sandbox::Sandbox;
pub use security::Authority;
pub use socket_relay::relay_socket;
pub use statistics::percentile;
pub use threads::{StoppedThread, Thread};
pub use types::*;
pub use usage::Usage;
pub use wait::{TIMEOUT, wait_for, wait_until};
