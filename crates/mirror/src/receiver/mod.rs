//! The end of a stream on a move's destination or on a standby.
//!
//! [`inbound`] checks frames and applies them to the copy, and [`compare`] finds the blocks that
//! differ from the sender's. The [`driver`] runs them on a connection, and decides which work
//! moves to another thread.

mod compare;
mod decompressor;
pub(crate) mod driver;
pub(crate) mod inbound;
pub(crate) mod lanes;
