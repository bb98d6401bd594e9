//! What the two ends of a stream send to each other, and how it is encoded.
//!
//! [`message`] defines the messages and replies, [`wire`] puts them into checksummed frames, and
//! [`compression`] shrinks copied blocks. Nothing here depends on the sender or the receiver.

mod as_json;
pub(crate) mod block_hashes;
pub(crate) mod compression;
pub(crate) mod error;
pub(crate) mod lane;
pub(crate) mod message;
pub mod wire;
