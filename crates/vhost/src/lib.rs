//! A vhost-user-blk server.
//!
//! The hypervisor is trusted with the disk and with the memory that it shares. The guest is not:
//! whatever it wrote is copied out of its memory once, and checked after that.
//!
//! A guest outlives the server. What the next server has to know is in notes that the
//! hypervisor keeps until the guest resets the device. Notes don't migrate, so a guest is served on
//! another host only if its rings were stopped with nothing left to know.

mod block;
mod disk;
mod fault;
mod memory;
mod notes;
mod ring;
mod session;
mod setup;

pub use disk::{Disk, Stamp};
pub use session::serve;
