//! One copy of a disk on one host: its image, and the files that keep it safe across a crash.
//!
//! [`Volume`] is the central type. A copy has one of two roles:
//!
//! - The *owner* serves the guest, whose requests come in through [`Volume::execute`]. While any
//!   *peer* (a move's destination or a standby) needs the guest's writes, they pass through the
//!   [`Tracker`]. It keeps a [`PeerTracker`] for each peer, which knows the blocks that the peer
//!   may lack.
//! - A *replica* receives the owner's stream of blocks and writes, through [`Replica`].
//!
//! In this crate a *write* is any [`WriteOp`], so it includes trims and zeroing.
//!
//! The guest's requests, the waits at the [`Gate`] and the image's write path are asynchronous. Most else blocks, with its
//! I/O at depth inside [`block_on`], and asynchronous code calls it only through [`unblock`]. All of it reaches the device
//! only through the traits in [`storage`], so that a simulation can run it step by step and cut the power anywhere.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod attachments;
mod checksums;
pub mod crash;
mod differences;
mod drive_queue;
mod extents;
mod gate;
mod history;
mod image;
mod io_wait;
mod legacy;
pub mod log;
mod lost_marks;
mod new_image;
mod notes;
mod patience;
mod plain_writer;
mod provenance;
mod replica;
mod salvage;
mod state;
mod sync_ack;
mod tracking;
mod uncompared;
mod volume;

use tidewater_storage::{data_hash, error, units, write_op};

pub use checksums::{CHECKSUM_FILES, Checksums, StoredSums, set_checksum_cache_bytes, sums_of};
pub use differences::DifferencesFile;
pub use drive_queue::{
    CopyQueue, DriveGuest, DriveQueue, DriveUsage, GuestRequest, GuestUsage, LaneQueue, SlowRoom,
};
pub use error::{Corruption, VolumeError};
pub use extents::extents;
pub use gate::Gate;
pub use history::{
    Differences, FrozenView, OldRun, READERS_BYTES_MAX, ReaderBudget, Terms, history_files,
    is_layer_file,
};
pub use image::{Density, Image, UnreadableBlocks};
pub use lost_marks::LostMarks;
pub use new_image::NewImage;
pub use notes::{MoveBaseline, Notes, NotesFile};
pub use plain_writer::PlainWriterFile;
pub use replica::{
    CommonPoint, Inspection, Replica, StandbyChanges, StandbyGroup, Tail, WriteBehind,
    is_unreadable, pin_files,
};
pub use salvage::{LentSalvage, Salvage};
pub use state::{COUNT_MAX, Checkpoint, Identity, RecoveryPoint, STATE_FILE};
pub use storage::{IDENTITY_FILE, PointKeeper, block_on, is_mismatch, unblock};
pub use sync_ack::{StandbyLine, StandbyProgress, SyncAckWaiter};
pub use tidewater_device::Buffer;
pub use tidewater_storage as storage;
pub use tracking::{
    AuditState, Backlog, Backpressure, CopyBatch, Front, PeerTracker, ReceivedAhead, ResumeState,
    SentAhead, Staged, Tracker, TrackerTask, take_cut,
};
pub use uncompared::UncomparedStandbys;
pub use units::{
    BLOCK_BYTES, BlockRange, BlockSet, ByteRange, PackedBlocks, Runs, block_count, pieces,
};
pub use volume::{
    Activity, AnchorState, ChangedBlocks, Heritage, Migration, MissingWrites, OpenBackup,
    RevertStep, SnapshotOffer, SnapshotReceiver, SnapshotSender, Staging, Succession, Volume,
};
pub use write_op::WriteOp;
