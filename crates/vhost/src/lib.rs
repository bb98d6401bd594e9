//! A vhost-user-blk server.
//!
//! The hypervisor is trusted with the disk and with the memory that it shares. The guest is not:
//! whatever it wrote is copied out of its memory once, and checked after that.
//!
//! A guest outlives the server. What the next server has to know is in notes that the
//! hypervisor keeps until the guest resets the device. Notes don't migrate, so a guest is served on
//! another host only if its rings were stopped with nothing left to know.

mod block;
mod memory;
mod notes;
mod ring;
mod session;
mod setup;

use std::os::fd::OwnedFd;

use tidewater_device::BlockDevice;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub use session::serve;

/// Names a stretch of a disk's life in which no acknowledged write was lost.
pub type Stamp = [u64; 2];

/// What a socket leads to.
pub trait Disk: 'static {
    type Device: BlockDevice;

    /// The guest sees the first 20 bytes as the serial number.
    fn name(&self) -> String;

    fn size_bytes(&self) -> u64;

    /// Waits until the disk is being served, and says under which stamp.
    fn current_stamp(&self) -> impl Future<Output = Stamp>;

    /// The device answers `Severed` once `stamp` no longer holds. From then on the guest gets
    /// nothing but errors, until it reboots.
    fn open(&self, stamp: Stamp) -> Self::Device;
}

/// The guest broke a rule of virtio.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("{0}")]
    Rule(&'static str),
    #[error(transparent)]
    Memory(#[from] vm_memory::GuestMemoryError),
}

fn watch(descriptor: OwnedFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: it owns the descriptor, which this crate never replaces.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

fn require(condition: bool, broken_rule: &'static str) -> Result<(), Fault> {
    if condition { Ok(()) } else { Err(Fault::Rule(broken_rule)) }
}
