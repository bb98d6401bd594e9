//! What guests connect to: a host's own copy, or the disk wherever it is.

mod exports;
mod follow;
mod own;

pub(crate) use exports::Exports;
pub(crate) use own::OwnCopy;
