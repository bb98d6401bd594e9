//! What guests connect to: a host's own copy, or the disk wherever it is.

mod names;
mod nbd;
mod own_copy;
mod owner_proxy;
mod predecessors;
pub(crate) mod snapshot;
mod unix;
mod vhost;

pub(crate) use nbd::Exports;
pub(crate) use own_copy::OwnCopy;
pub(crate) use predecessors::Connections;
pub(crate) use unix::listen_unix;
pub(crate) use vhost::keep_sockets;
