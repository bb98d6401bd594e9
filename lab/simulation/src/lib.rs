//! A seeded simulation of the code that holds a disk's bytes and decides who owns them.
//!
//! The volumes, both ends of each stream, each copy's state machine and the disk record's rules are
//! the ones that ship. The [`Disk`] under them, the guest, the network and the clock are simulated.
//! Only one thread runs at a time, and every choice comes from `fastrand`, so a seed replays
//! exactly.
//!
//! A *history* is one run of random steps. There are three kinds:
//!
//! - [`explore`] and its variants run a [`World`], which has an owner, a move's destination and an
//!   asynchronous standby. The tests also drive a `World` by hand, to replay known failures.
//! - [`explore_failover`] runs an owner and a sync standby, with concurrent requests from attached
//!   guests, until the standby owns the disk.
//! - [`explore_common_points`] runs a `World` for each disk of a VM that is protected as a unit.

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
mod drives;
mod failover;
mod guest;
mod host;
mod kept_backups;
mod lanes;
mod random;
mod registry;
mod seeds;
mod stream;
mod vm;
mod world;

pub use disk::{
    BadSector, Disk, Fault, SavedDirectory, SavedImage, SharedDrive, SilentFault, interleaved,
};
pub use drives::{Drives, while_upgrading, with_checksums, with_kept_backups};
pub use failover::explore_failover;
pub use host::new_identity;
pub use random::{
    explore, explore_backlogs_ahead, explore_backups, explore_early_writes, explore_growth,
    explore_owner_rollback, explore_pipelining, explore_preparation, explore_returns,
};
pub use seeds::seeds;
pub use vm::explore_common_points;
pub use world::{Mishap, Peer, SavedState, World};
