//! Change tracking that survives power loss.
//!
//! A write must not reach the image, or a peer, before a durable record says that its blocks may
//! have changed. Making the guest wait for that would cost it a sync for each write. Instead:
//!
//! 1. The write goes into the [`staging_log`], which is never synced, and is acknowledged. It now
//!    survives the agent's death, though not a power cut, like any unflushed write.
//! 2. A moment later, or at a flush, the batch's block numbers go into the [`intent_log`] log, with
//!    one sync for all of them.
//! 3. The batch is applied to the image, and shown to each peer's [`backlog`].
//!
//! A write is acknowledged before it reaches the image, so it must be sure to find room there. It
//! is staged only with a claim on the host's [`crate::storage::Reserve`], or else once its blocks
//! in the image have been allocated. If neither is possible, the guest is told that there is no space.
//!
//! Batches are applied one at a time, so their numbers are the disk's sequence, and the boundary
//! between two is an instant of the disk that respects flush order.

mod backlog;
mod backpressure;
mod intent_log;
mod mirror_queue;
mod peer_tracker;
mod recovery;
mod rewrites;
mod staging_log;
mod tracker;

pub use backlog::{Backlog, ResumeState};
pub use backpressure::Backpressure;
pub use peer_tracker::{CopyBatch, PeerTracker};
pub(crate) use staging_log::PIECE_BYTES_MAX;
pub use staging_log::Staged;
pub use tracker::Tracker;
