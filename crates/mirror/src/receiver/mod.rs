//! The end of a stream on a move's destination or on a standby.
//!
//! [`inbound`] checks frames and applies them to the copy, and [`compare`] finds the blocks that
//! differ from the sender's. The [`driver`] runs them on a connection, and decides which work
//! moves to another thread. The [`intake`] reads ahead of it, so that [`lanes`] can write the frames that
//! [`order`] allows, and others can be compared [`early`].

mod compare;
mod decompressor;
pub(crate) mod driver;
pub(crate) mod early;
pub(crate) mod inbound;
mod inspector;
mod intake;
pub(crate) mod lanes;
pub(crate) mod order;
