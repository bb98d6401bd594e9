//! The owner's write path while it has a log, and change tracking that survives power loss.
//!
//! A write must not reach the image or a peer before a durable record says that its blocks may have
//! changed. Making the guest wait for that record would cost it a sync for each write. So a tracked
//! write takes these steps instead:
//!
//! 1. It is *staged*: it goes into the [`write_buffer`], and is acknowledged. Like any unflushed write, it
//!    now survives the agent's death but not a power cut.
//! 2. At a flush, or a moment later, the staged writes are sealed as a [`batch`], which becomes one record of the
//!    [`crate::log`]. A flush waits for nothing else. Bulk gets a *bare* record, which has no data.
//! 3. The batch is applied to the image, and recorded in each peer's [`backlog`].
//! 4. Before the record's place in the log is used again, the batch is *settled*: the image is synced, and
//!    the batch's blocks go into the [`change_index`].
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
//! `journal/one-log.md` compares this design with the others that were tried.

mod ahead;
mod backlog;
mod backpressure;
pub(crate) mod bare_writes;
mod batch;
mod change_index;
mod cut;
mod mirror_queue;
mod peer_tracker;
mod recovery;
mod refused_writes;
mod replayed_bitmap;
mod rewrites;
mod samples;
mod tracker;
pub(crate) mod write_buffer;

pub use ahead::{ReceivedAhead, SentAhead};
pub use backlog::{AuditState, Backlog, Front, ResumeState};
pub use backpressure::Backpressure;
pub use batch::Staged;
pub(crate) use batch::{PIECE_BYTES_MAX, Patience};
pub use cut::take_cut;
pub use peer_tracker::{CopyBatch, PeerTracker};
pub(crate) use recovery::{discard_logs, is_log_damaged};
pub(crate) use samples::lacking_durable_writes;
pub use tracker::{Tracker, TrackerTask};
