//! A server and a client for the Network Block Device (NBD) protocol.
//!
//! A connection has two phases. In the *handshake*, the client and the server negotiate options,
//! which the specification calls haggling, and the client chooses an *export*, which is a named
//! disk. In the *transmission phase*, the client sends requests, and the server runs them on a
//! [`tidewater_device::BlockDevice`] and replies in any order.
//!
//! [`serve`] is a complete server for guests, and [`Client::connect`] is a complete client. An
//! agent that forwards I/O to another agent selects the disk with a handshake of its own, and then
//! uses only the transmission phase: [`transmit`] on one side and [`Client::over`] on the other.
//!
//! Neither side trusts the other, and memory stays bounded whatever the other side sends.
//! `journal/nbd.md` and `journal/hang-ups.md` give the measurements and the reasons for the design.

mod client;
mod error;
mod outbox;
mod protocol;
mod server;

pub use client::{Client, ClientError};
pub use server::{
    CONNECTIONS_PER_EXPORT_MAX, ClientStream, Exports, HELPERS_MAX, Peer, Refusal,
    SHARED_BUFFER_BYTES, serve, serve_stream, transmit,
};
