//! Serves disks to guests, over NBD and over vhost-user-blk.
//!
//! An export is one of four block devices. [`OwnCopy`] is this host's copy, and stops working when
//! the disk moves. [`owner_proxy::OwnerProxy`] passes each request to the current owner, on
//! whichever host that is. [`frozen_view::FrozenDevice`] is a read-only recovery point of a standby,
//! and [`backup::BackupDevice`] is the instant of an open backup.

mod backup;
pub(crate) mod callers;
mod connections;
mod found_sockets;
pub(crate) mod frozen_view;
mod hypervisor;
mod names;
mod nbd;
mod one_disk;
mod own_copy;
pub(crate) mod owner_proxy;
pub(crate) mod remote_clients;
mod runs;
pub(crate) mod seats;
mod second_writers;
mod shared_attachment;
mod silence;
mod snapshot;
mod sockets;
mod unix;

pub(crate) use connections::{Connections, Group};
pub(crate) use found_sockets::find_sockets;
pub(crate) use nbd::Exports;
pub(crate) use own_copy::OwnCopy;
pub(crate) use runs::{GuestList, OldList, Runs, keep_guests_stored, keep_runs};
pub(crate) use sockets::{keep_nbd_socket, keep_sockets, longest_socket_name};
pub(crate) use unix::{SocketFile, listen_unix};

/// See [`tidewater_device::BlockDevice::poll_standbys`]. The owner's own write runs beside each exchange.
fn poll_standbys() -> bool {
    let has_line = tidewater_mirror::poll_lines();
    if has_line {
        tidewater_volume::storage::poll_ring();
    }
    has_line
}
