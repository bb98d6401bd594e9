//! One copy of a disk on one host.
//!
//! An owner's guest comes in through [`Volume::execute`]. While any peer needs to hear of its
//! writes they pass through the [`Tracker`], which keeps a [`PeerTracker`] of what each peer is owed.
//! A copy on the receiving end is written through a [`Replica`].
//!
//! Apart from the guest's way in, everything here blocks, and reaches the disk only through
//! [`storage`], so that a simulation can run it step by step and cut the power anywhere.

mod attachments;
mod buffer;
pub mod crash;
mod extents;
mod fingerprint;
mod gate;
mod guest;
mod heat_map;
mod history;
mod image;
mod io_wait;
mod notes;
mod range_lock;
mod replica;
mod state;
pub mod storage;
mod sync_ack;
mod tracking;
mod units;
mod volume;
mod write_op;

pub use buffer::Buffer;
pub use gate::Gate;
pub use guest::unblock;
pub use image::Image;
pub use notes::{MoveBaseline, Notes, NotesFile};
pub use replica::{Replica, SnapshotReader};
pub use state::{COUNT_MAX, Checkpoint, Identity, RecoveryPoint};
pub use sync_ack::{StandbyProgress, SyncAckWaiter};
pub use tracking::{Backlog, Backpressure, CopyBatch, PeerTracker, ResumeState, Staged, Tracker};
pub use units::{BLOCK_BYTES, BlockRange, BlockSet, ByteRange, Runs, block_count, pieces};
pub use volume::{Activity, Volume};
pub use write_op::WriteOp;
