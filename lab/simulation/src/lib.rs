//! A seeded simulation of the code that holds a disk's bytes.
//!
//! The volumes, trackers, replicas, both ends of each stream, each copy's state machine and the
//! record's rules are the ones that ship. The [`Disk`] under them, the guest, the network and the
//! clock are simulated, on one thread, so a seed replays exactly.

/// Prints a step, if `TIDEWATER_TRACE` is set.
macro_rules! trace {
    ($($message:tt)*) => {
        if *$crate::IS_TRACED {
            eprintln!($($message)*);
        }
    };
}

static IS_TRACED: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| std::env::var_os("TIDEWATER_TRACE").is_some());

/// Accepts the result of a step that a simulated fault may have made fail. What such a failure
/// must not lead to is checked elsewhere, so the error is only traced.
fn tolerate<T>(result: std::io::Result<T>) {
    if let Err(error) = result {
        trace!("  that fails: {error}");
    }
}

mod agent;
mod disk;
mod failover;
mod guest;
mod host;
mod random;
mod registry;
mod stream;
mod world;

pub use disk::{Disk, Fault, interleaved};
pub use failover::explore_failover;
pub use host::new_identity;
pub use random::{explore, explore_growth, explore_owner_rollback, seeds};
pub use world::{Peer, Snapshot, World};
