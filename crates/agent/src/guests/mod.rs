//! What guests connect to: a host's own copy, or the disk wherever it is.

mod exports;
mod follow;
mod names;
mod own;
mod predecessors;
mod sockets;
mod unix;

pub(crate) use exports::Exports;
pub(crate) use own::OwnCopy;
pub(crate) use predecessors::Connections;
pub(crate) use sockets::keep_sockets;
pub(crate) use unix::listen_unix;
