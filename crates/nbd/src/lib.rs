//! The Network Block Device protocol, over [`tidewater_device::BlockDevice`].
//!
//! [`serve`] is a whole server. Agents that forward I/O to each other agree on a disk in their own
//! way, and then use only the transmission phase: [`transmit`] and [`Client::over`].

mod client;
mod outbox;
mod protocol;
mod server;

pub use client::{Client, ClientError};
pub use server::{
    CONNECTIONS_PER_EXPORT_MAX, ClientStream, Exports, Peer, Refusal, SHARED_BUFFER_BYTES, serve,
    serve_stream, transmit,
};
