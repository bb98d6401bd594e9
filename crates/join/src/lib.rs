//! How a new machine gets its certificates, with a token in place of copied keys.
//!
//! 1. On the machine that has the cluster's [`Authority`], an operator makes a [`Token`] for one host.
//! 2. The new machine makes its own keys, and calls [`redeem`]. That checks the authority against the
//!    hash in the token, and only then sends the token's secret and the public keys.
//! 3. The authority's service ([`serve`]) answers with a [`Grant`]: the certificates, and the
//!    controllers' addresses.
//!
//! The service needs neither a controller nor the registry, so the controllers themselves can join
//! through it before etcd has a majority. `journal/joining.md` gives the reasons for this design.

mod authority;
mod client;
mod protocol;
mod service;
mod token;

pub use authority::{Authority, Refusal};
pub use client::{Unanswered, redeem};
pub use protocol::{Controllers, Grant, Keys};
pub use service::{Config, serve};
pub use token::Token;
