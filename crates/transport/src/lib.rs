//! Sockets, mutual TLS, and who is at the other end.
//!
//! A server accepts on a [`Listener`], runs each handshake in a [`HandshakeLimiter`] on its shared runtime,
//! and then gives the [`Connection`] a thread with [`on_own_thread`]. [`Security`] proves an
//! [`Identity`]; what that identity may do is for the caller to decide.

pub mod authority;
mod bulk;
mod cert_proof;
mod connection;
mod credentials;
mod error;
mod handshake_limiter;
mod identity;
mod low_water;
mod revocation;
mod security;
mod socket;
mod tcp;
mod thread;
mod trust;

pub use cert_proof::ClientCertProof;
pub use connection::{Connection, Listener};
pub use credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE};
pub use error::Error;
pub use handshake_limiter::HandshakeLimiter;
pub use identity::{Identity, InvalidSerial, Role, Serial, UnknownRole};
pub use low_water::LowWaterReader;
pub use revocation::Revocation;
pub use rustls;
pub use security::Security;
pub use tcp::TcpSendCounters;
pub use thread::on_own_thread;
