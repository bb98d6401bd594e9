//! A vhost-user-blk server.
//!
//! The hypervisor is trusted with the disk and with the memory that it shares. The guest is not:
//! whatever it wrote is copied out of its memory once, and checked after that.
//!
//! A guest outlives the server. The stamp that it relies on is in notes that the hypervisor keeps
//! until the guest resets the device. Notes don't migrate, so the unanswered requests and the first
//! word of the stamp are kept in the rings themselves. A guest can therefore migrate while its
//! server is dead.

mod block;
mod disk;
mod fault;
mod inflight;
mod memory;
mod outstanding;
mod ring;
mod session;
mod setup;

pub use disk::{Disk, WriteSessionId};
pub use session::serve;
