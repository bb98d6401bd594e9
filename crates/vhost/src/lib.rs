//! A vhost-user-blk server, through which a hypervisor such as QEMU gives a guest a virtio disk.
//!
//! The hypervisor connects to a Unix socket and shares the guest's memory with the server. The
//! guest's driver puts requests in *rings* (split virtqueues) in that memory. The server takes each
//! request, runs it on a [`Disk`], and *completes* it by adding it to the ring's used half. A
//! request is identified by its *head*, which is the index of its first descriptor. [`serve`]
//! handles one hypervisor's connection.
//!
//! # Trust
//!
//! The hypervisor is trusted with the disk and with the memory that it shares. The guest is not
//! trusted. The server copies whatever the guest wrote out of its memory once, and checks the copy.
//! Shared memory that faults ends only that hypervisor's connection (see `faults.rs`).
//!
//! # Surviving a restart or a migration
//!
//! A guest keeps running when the server dies, and its hypervisor reconnects to the next server.
//! That server needs two things from its predecessor:
//!
//! - The requests that were taken and not completed, which it must run again. They are listed in
//!   the guest's own memory (see `outstanding.rs`).
//! - The *write session* that the guest relies on, which is a period in which no acknowledged write
//!   was lost (see [`WriteSessionId`]). If that period has ended, the guest must get errors. The id
//!   is kept in the protocol's inflight region, which the hypervisor preserves until the guest
//!   resets the device (see `inflight.rs`).
//!
//! The inflight region does not migrate with the guest, so a code for the id is also kept in each ring (see
//! `mark.rs`). A guest can therefore migrate while its server is dead. A client that keeps no inflight region,
//! such as libblkio, is served too, but its guest gets errors once it has outlived a server.
//!
//! # What the server writes
//!
//! It writes only the used ring's flags, index and entries, and the writable buffers of a request that it is
//! completing. The driver has given all of those to the device.
//! `journal/guests.md` and `journal/migration.md` give the reasons for this design.

mod block;
mod disk;
mod error;
mod faults;
mod firmware;
mod growth;
mod inflight;
mod load;
mod loans;
mod mark;
mod memory;
mod message;
mod outstanding;
mod requests;
mod ring;
mod session;
mod setup;

pub use disk::{Arrival, Disk, ExpectedMemory, GuestState, WriteSessionId};
pub use session::serve;
