//! Change tracking that survives power loss.
//!
//! A write must not reach the image or a peer before a durable record says that its blocks may have
//! changed. Making the guest wait for that record would cost it a sync for each write. So a tracked
//! write takes three steps instead:
//!
//! 1. The write goes into the [`staging_log`], which is never synced, and is acknowledged. Like any
//!    unflushed write, it now survives the agent's death but not a power cut.
//! 2. A moment later, or at a flush, the writes that have been staged are sealed as a *batch*. The
//!    batch's block numbers go into the [`intent_log`], with one sync for all of them.
//! 3. The batch is applied to the image, and recorded in each peer's [`backlog`].
//!
//! A guest that flushes every few writes would wait for two syncs each time. Its batches go into the
//! [`commit_log`] instead, with their data, which takes one.
//!
//! A sync standby is the one peer that may get a write before its record is durable. It then keeps
//! that record itself: see `replica/early.rs`.
//!
//! A write is acknowledged before it reaches the image, so it must be sure to find room there. It
//! is staged only with a reservation on the host's [`crate::storage::Reserve`], or else once its
//! blocks in the image have been allocated. If neither is possible, the guest is told that there is
//! no space.
//!
//! Batches are logged and applied in order, so their numbers serve as the disk's sequence numbers. The
//! boundary between two batches is an instant of the disk that respects the order of flushes.
//! `journal/tracking.md` compares this design with the others that were tried.

mod backlog;
mod backpressure;
mod commit_log;
mod cut;
mod intent_log;
mod mirror_queue;
mod peer_tracker;
mod recovery;
mod refused_writes;
mod replayed_bitmap;
mod rewrites;
mod samples;
mod staging_log;
mod tracker;

pub use backlog::{Backlog, Front, ResumeState};
pub use backpressure::Backpressure;
pub use cut::take_cut;
pub use peer_tracker::{CopyBatch, PeerTracker};
pub(crate) use recovery::discard_logs;
pub(crate) use samples::lacks_durable_write;
pub use staging_log::Staged;
pub(crate) use staging_log::{PIECE_BYTES_MAX, Patience};
pub use tracker::{Tracker, TrackerTask};
