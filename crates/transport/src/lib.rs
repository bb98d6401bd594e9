//! Sockets, mutual TLS, and the identity of the process at the other end.
//!
//! A cluster has its own certificate [`authority`]. Each certificate names a [`Role`] and a name,
//! which together are its holder's [`Identity`]. [`Security`] holds one process's certificate and
//! performs handshakes with it. This crate only proves identities: the caller decides what each
//! identity may do.
//!
//! A server accepts a [`Connection`] from a [`Listener`], and runs its handshake under a
//! [`HandshakeLimiter`] on the shared runtime. It then gives the connection a thread of a
//! [`ThreadPool`]. A client calls [`Security::connect`].
//!
//! `journal/tls.md` and `journal/revocation.md` give the reasons for this design.

pub mod authority;
mod bulk;
mod cert_proof;
mod connection;
mod credentials;
mod dial;
mod error;
mod gauge;
mod half_open;
mod handshake_limiter;
mod identity;
mod liveness;
mod low_water;
mod packet_size;
mod plain;
mod read_ahead;
mod revocation;
mod security;
mod series;
mod shared;
mod socket;
mod tcp;
mod thread;
mod trust;

pub use cert_proof::ClientCertProof;
pub use connection::{Connection, Listener};
pub use credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE};
pub use dial::{choose_address, dial, first_to_answer, look_up};
pub use error::Error;
pub use gauge::{Gauge, PathCounters};
pub use half_open::reset_half_open;
pub use handshake_limiter::HandshakeLimiter;
pub use identity::{Identity, InvalidSerial, Role, Serial, UnknownRole, expiry, is_volume_name};
pub use liveness::{LivenessProbe, check_open, has_stopped_sending};
pub use low_water::LowWaterReader;
pub use packet_size::dropped_packet_size;
pub use revocation::{Bar, Revocation, filed_under};
pub use rustls;
pub use security::Security;
pub use series::Series;
pub use tcp::{TcpSendCounters, transferred_bytes, unanswered_for};
pub use thread::{ThreadPool, is_thread_shared};
